package process

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestServerThatReadsNoBodyAndIgnoresCloseRunsNoHiddenRequest(t *testing.T) {
	bug := testenv.KnownBug(t, "K47")
	own, theirs := net.Pipe()
	var ran []string
	served := inBackground(func() {
		in := bufio.NewReader(theirs)
		for request, err := http.ReadRequest(in); err == nil; request, err = http.ReadRequest(in) {
			ran = append(ran, request.URL.Path)
			io.WriteString(theirs, "HTTP/1.1 204 No Content\r\n\r\n")
		}
	})
	c := client{dial: func(time.Time) (connection, error) { return pipeConn{own}, nil }}
	request := abi.AppendRequest(nil, "POST", "/", "", nil, []byte("GET /refund HTTP/1.1\r\nHost: shop\r\n\r\n"))
	if _, _, err := c.do(t.Context(), nil, request, time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	if <-served; len(ran) > 1 {
		bug.Errorf("the server ran %v", ran)
	}
}
