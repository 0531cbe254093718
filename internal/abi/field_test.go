package abi

import (
	"net/http"
	"strings"
	"testing"
)

func FuzzRequestField(f *testing.F) {
	f.Add(AppendRequest(nil, "GET", "/", "shop", http.Header{"Accept": {"a"}, "Wanted": {"first", "second"}}, nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		got := RequestField(encoded, []byte("wanted"))
		request, _ := ParseRequest(encoded)
		for _, field := range request.Header {
			if strings.EqualFold(field.Name, "wanted") {
				if string(got) != field.Value {
					t.Errorf("got %q, want %q", got, field.Value)
				}
				return
			}
		}
	})
}
