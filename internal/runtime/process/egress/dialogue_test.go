package egress

import (
	"slices"
	"strings"
	"testing"
)

func TestWhichCallsHaveFailed(t *testing.T) {
	const (
		get, ok = "GET /price HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\n"
		chunks  = ok + "Transfer-Encoding: chunked\r\n\r\n2\r\n0\n\r\n"
		read    = "*2\r\n$3\r\nGET\r\n$1\r\np\r\n"
		hello   = "*2\r\n$5\r\nHELLO\r\n$1\r\n3\r\n"
		query   = "\x00\x00\x00\x09\x00\x03\x00\x00\x00Q\x00\x00\x00\x05\x00"
	)
	for name, c := range map[string]struct {
		sent, received, failure string
		reset, left             bool
	}{
		"a whole body":         {sent: get, received: ok + "Content-Length: 2\r\n\r\n42", reset: true},
		"a short one":          {sent: get, received: ok + "Content-Length: 3\r\n\r\n42", failure: "a part"},
		"one that is unwanted": {sent: get, received: ok + "Content-Length: 3\r\n\r\n42", left: true},
		"one for HEAD":         {sent: "HEAD / HTTP/1.1\r\n\r\n", received: ok + "Content-Length: 3\r\n\r\n"},
		"all chunks":           {sent: get, received: chunks + "0\r\n\r\n"},
		"some chunks":          {sent: get, received: chunks, failure: "a part"},
		"no length":            {sent: get, received: ok + "\r\n42"},
		"no length, and reset": {sent: get, received: ok + "\r\n42", reset: true, failure: "a part"},
		"half a header":        {sent: get, received: ok, failure: "no answer"},
		"an interim answer":    {sent: get, received: "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 503 No\r\n\r\n", failure: "503"},
		"a Redis error":        {sent: hello + read, received: "%1\r\n+a\r\n*1\r\n:1\r\n-MASTERDOWN no\r\n", failure: "MASTERDOWN"},
		"one that is retried":  {sent: read + read, received: "-LOADING no\r\n$-1\r\n"},
		"one about the data":   {sent: read, received: "-WRONGTYPE no\r\n"},
		"one in a value":       {sent: read, received: "$10\r\n\r\n-LOADING\r\n"},
		"an early greeting":    {sent: hello + read, received: "-NOAUTH no\r\n$0\r\n\r\n"},
		"half a value":         {sent: read, received: "$3\r\n42", failure: "no answer"},
		"half a result":        {sent: query, received: "T\x00\x00", failure: "no answer"},
	} {
		for _, size := range []int{1, 999} {
			d, failures := dialogue{left: c.left}, map[string]string{}
			report := func(subject, failure string) { failures[subject] = failure }
			d.sent([]byte(c.sent))
			for part := range slices.Chunk([]byte(c.received), size) {
				d.received(part, report)
			}
			d.hostEnded(!c.reset, report)
			got := ""
			for _, failure := range failures {
				got += failure
			}
			if (got == "") != (c.failure == "") || !strings.Contains(got, c.failure) {
				t.Errorf("%s, in parts of %d: got %q, want %q", name, size, got, c.failure)
			}
		}
	}
}
