package egress

import (
	"encoding/binary"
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
		login   = "\x00\x00\x00\x08\x04\xd2\x16\x2f\x00\x00\x00\x09\x00\x03\x00\x00\x00"
		ready   = "Z\x00\x00\x00\x05I"
	)
	message := func(kind, body string) string {
		return string(binary.BigEndian.AppendUint32([]byte(kind), uint32(len(body)+4))) + body
	}
	ask := func(statement string) string { return message("Q", statement+"\x00") }
	prepare, run := message("P", "p\x00select price\x00"), message("B", "\x00p\x00")+message("S", "")
	conflict := message("E", "SERROR\x00C40001\x00Mno\x00\x00") + ready
	for name, c := range map[string]struct {
		sent, received, failure string
		reset, left             bool
	}{
		"a whole body":            {sent: get, received: ok + "Content-Length: 2\r\n\r\n42", reset: true},
		"a short one":             {sent: get, received: ok + "Content-Length: 3\r\n\r\n42", failure: "a part"},
		"one that is unwanted":    {sent: get, received: ok + "Content-Length: 3\r\n\r\n42", left: true},
		"one for HEAD":            {sent: "HEAD / HTTP/1.1\r\n\r\n", received: ok + "Content-Length: 3\r\n\r\n"},
		"all chunks":              {sent: get, received: chunks + "0\r\n\r\n"},
		"some chunks":             {sent: get, received: chunks, failure: "a part"},
		"no length":               {sent: get, received: ok + "\r\n42"},
		"no length, and reset":    {sent: get, received: ok + "\r\n42", reset: true, failure: "a part"},
		"half a header":           {sent: get, received: ok, failure: "no answer"},
		"an interim answer":       {sent: get, received: "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 503 No\r\n\r\n", failure: "503"},
		"a Redis error":           {sent: hello + read, received: "%1\r\n+a\r\n*1\r\n:1\r\n-MASTERDOWN no\r\n", failure: "MASTERDOWN"},
		"one that is retried":     {sent: read + read, received: "-LOADING no\r\n$-1\r\n"},
		"one about the data":      {sent: read, received: "-WRONGTYPE no\r\n"},
		"one in a value":          {sent: read, received: "$10\r\n\r\n-LOADING\r\n"},
		"an early greeting":       {sent: hello + read, received: "-NOAUTH no\r\n$0\r\n\r\n"},
		"half a value":            {sent: read, received: "$3\r\n42", failure: "no answer"},
		"a retried statement":     {sent: login + ask("select price(0)") + ask("select price(1)"), received: "N" + ready + conflict + ready},
		"another statement":       {sent: login + ask("select price(0)") + ask("rollback"), received: "N" + ready + conflict + ready, failure: "40001"},
		"a prepared one, retried": {sent: login + prepare + run + run, received: "N" + ready + conflict + ready},
		"one that is not":         {sent: login + prepare + run + ask("select 1"), received: "N" + ready + conflict + ready, failure: "40001"},
		"one that is given up":    {sent: login + ask("select price"), received: "N" + ready, left: true, failure: "no answer"},
		"a refused login":         {sent: login, received: "N" + message("E", "SFATAL\x00C53300\x00Mno\x00\x00"), failure: "53300"},
		"half a result":           {sent: query, received: "T\x00\x00", failure: "no answer"},
	} {
		for _, size := range []int{1, 999} {
			d, failures := dialogue{left: c.left}, map[string]string{}
			report := func(subject, failure string) { failures[subject] = failure }
			if rest, offers := strings.CutPrefix(c.sent, login[:8]); offers { // it waits for the answer to that
				d.sent([]byte(login[:8]))
				d.received([]byte(c.received[:1]), report)
				d.sent([]byte(rest))
			} else {
				d.sent([]byte(c.sent))
			}
			for part := range slices.Chunk([]byte(strings.TrimPrefix(c.received, "N")), size) {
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
