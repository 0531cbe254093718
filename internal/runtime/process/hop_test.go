package process

import (
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/forktree/forktree/internal/abi"
)

func TestFieldsThatAServersConnectionNamesAreDropped(t *testing.T) {
	for _, connection := range []string{"a", "keep-alive, A", "close, a", "close\r\nconnection: a", "close\r\n , a"} {
		const early = "HTTP/1.1 103 Early Hints\r\nConnection: close, b\r\n\r\n"
		text := early + "HTTP/1.1 200 OK\r\nA: 1\r\nB: 2\r\nConnection: " + connection + "\r\nContent-Length: 2\r\n\r\nhi"
		encoded, _, err := readResponse(nil, iotest.HalfReader(strings.NewReader(text)), http.MethodGet, 10)
		response, _ := abi.ParseResponse(encoded)
		header := abi.HTTPHeader(response.Header)
		if err != nil || header["A"] != nil || header["Connection"] != nil || header["B"] == nil || string(response.Body) != "hi" {
			t.Errorf("%q: got %v %q, %v", connection, header, response.Body, err)
		}
	}
}
