package gateway

import (
	"bufio"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/abi"
)

func TestFieldsThatConnectionNamesEndAtTheGateway(t *testing.T) {
	seen := make(chan http.Header, 1)
	s := serve(t, func(x *Exchange) {
		x.encode("/", "shop", sender{address: x.peer}, testID, bodiesUpTo(0))
		request, _ := abi.ParseRequest(x.encoded)
		seen <- abi.HTTPHeader(request.Header)
		x.answer(abi.Response{Status: http.StatusOK, Header: []abi.Field{
			{Name: "A", Value: "1"}, {Name: "B", Value: "2"}, {Name: "connection", Value: "a, " + requestIDHeader},
		}}, testID)
	})
	const request = "GET / HTTP/1.0\r\nVia: 1.1 cdn\r\nA: 1\r\nB: 2\r\nConnection: close, a, X-Forwarded-For\r\n\r\n"
	answered := call(t, s, request).expect(t, "GET", 200, "").Header
	if answered["A"] != nil || answered["B"] == nil || answered[requestIDHeader] == nil {
		t.Errorf("the client got %v", answered)
	}
	got := <-seen
	if got["A"] != nil || got["B"] == nil || got[forwardedFor] == nil || !slices.Equal(got["Via"], []string{"1.1 cdn", "1.0 forktree"}) {
		t.Errorf("the function got %v", got)
	}
}

func TestCheckingAnOrdinaryRequestAllocatesNothing(t *testing.T) {
	var x Exchange
	if err := x.request.Header.Read(bufio.NewReader(strings.NewReader(post + "Connection: keep-alive\r\n\r\n"))); err != nil {
		t.Fatal(err)
	}
	allocations := testing.AllocsPerRun(100, func() {
		if _, _, err := parseTarget("/a?b", "Shop.example.com:80"); err != nil || x.namedByConnection().Has("Accept") {
			t.Fatal(err)
		}
	})
	if allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}
