package process

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/forktree/forktree/internal/abi"
)

func TestFieldsArePassedOnAsTheServerSentThem(t *testing.T) {
	const text = "HTTP/1.1 200 OK\r\nPragma: no-cache\r\nSet-Cookie : cart=7\r\ncontent-type: text/plain\nA: 1\r\n\t2\r\nSet-Cookie: b\r\nContent-Length: 0\r\n\r\n"
	want := []abi.Field{
		{Name: "Pragma", Value: "no-cache"}, {Name: "Set-Cookie", Value: "cart=7"}, {Name: "Content-Type", Value: "text/plain"},
		{Name: "A", Value: "1 2"}, {Name: "Set-Cookie", Value: "b"},
	}
	raw, _, err := readResponse(nil, iotest.OneByteReader(strings.NewReader(text)), "GET", 10)
	if got, _ := abi.ParseResponse(raw); err != nil || !slices.Equal(got.Header, want) {
		t.Errorf("got %v, %v", got.Header, err)
	}
}

func TestHeadThatLeavesItsEndInDoubtIsRefused(t *testing.T) {
	for _, fields := range []string{
		"Content-Length: 2\r\nContent-Length: 3", "Content-Length: +2", "Content-Length: 2, 2", "Content-Length:", "Transfer-Encoding: gzip, chunked",
		"Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked", " Content-Length: 2", "A: 1\rContent-Length: 2", "no colon",
		"A: " + strings.Repeat("x", maxHeaderBytes),
	} {
		if raw, _, err := readResponse(nil, strings.NewReader("HTTP/1.1 200 OK\r\n"+fields+"\r\n\r\n0\r\n\r\n"), "GET", 10); err == nil {
			t.Errorf("%.60q gave %.60q", fields, raw)
		}
	}
}

func FuzzAnswerEndsWherePackageHTTPEndsIt(f *testing.F) {
	for _, rest := range []string{
		"1 200 OK\r\nContent-Length: 2\r\ncontent-length: 2\r\n\r\nokay", "1 204 \r\nContent-Length: 2\r\n\r\nok", "0 200\n\nall",
		"1 200 OK\r\nContent-Length: 1\r\nTransfer-Encoding: Chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n", "0 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		"0 200 OK\r\nConnection: a, Keep-Alive\r\nContent-Length: 0\r\n\r\n", "1 304 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n",
	} {
		f.Add([]byte("HTTP/1." + rest))
	}
	f.Fuzz(func(t *testing.T, said []byte) {
		theirs, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(said)), nil)
		if err != nil || theirs.StatusCode < http.StatusOK || theirs.ProtoMajor != 1 || bytes.Contains(said, []byte(" :")) {
			return
		}
		body, _ := io.ReadAll(theirs.Body)
		raw, framing, err := readResponse(nil, iotest.HalfReader(bytes.NewReader(said)), "GET", 1<<20)
		got, _ := abi.ParseResponse(raw)
		if err == nil && (got.Status != theirs.StatusCode || !bytes.Equal(got.Body, body) || framing.goesOn == theirs.Close) {
			t.Errorf("got %d %q %+v, want %d %q, closing %v", got.Status, got.Body, framing, theirs.StatusCode, body, theirs.Close)
		}
	})
}
