package outbound

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/forktree/forktree/internal/abi"
)

func TestAllowedHosts(t *testing.T) {
	rules := Rules{AllowHosts: []string{"api.example.com", "*.cdn.example.com", "10.0.0.7:8080", "[::1]:81"}}
	for address, want := range map[string]bool{
		"https://api.example.com/x":            true,
		"http://API.example.com:80":            true,
		"https://a.b.cdn.example.com":          true,
		"http://10.0.0.7:8080":                 true,
		"http://[::1]:81":                      true,
		"https://api.example.com:22":           false,
		"ftp://api.example.com":                false,
		"https://cdn.example.com":              false,
		"https://evilcdn.example.com":          false,
		"https://xapi.example.com":             false,
		"https://api.example.com.evil.org":     false,
		"https://api.example.com@evil.org":     false,
		"http://apİ.example.com":               false, // lower case makes it api, and IDNA does not
		"http://ａpi.example.com:080":           true,
		"http://[0:0::1]:81":                   true,
		"http://10.0.0.7":                      false,
		"http://[::1%25a.cdn.example.com]/key": false,
	} {
		target, err := url.Parse(address)
		if err != nil {
			t.Fatal(err)
		}
		if rules.allow(target) != want {
			t.Errorf("%s: want allowed = %v", address, want)
		}
	}
}

func TestDo(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Location", "http://"+r.Host)
		w.WriteHeader(http.StatusFound)
		io.Copy(w, r.Body)
	}))
	defer server.Close()
	pool, rules := NewPool(), Rules{AllowHosts: []string{server.Listener.Addr().String()}, MaxBodyBytes: 4}
	defer pool.Close()

	answer, err := pool.Do(t.Context(), rules, abi.AppendRequest(nil, "POST", server.URL, "", http.Header{"Host": {"other"}}, []byte("body")))
	response, _ := abi.ParseResponse(answer)
	if err != nil || response.Status != http.StatusFound || string(response.Body) != "body" || abi.HTTPHeader(response.Header).Get("Location") != server.URL {
		t.Errorf("want the redirect itself, with the URL's own host; got %+v, %v", response, err)
	}
	for name, request := range map[string][]byte{
		"long body":  abi.AppendRequest(nil, "POST", server.URL, "", nil, []byte("body!")),
		"tunnel":     abi.AppendRequest(nil, "CONNECT", server.URL, "", nil, nil),
		"upgrade":    abi.AppendRequest(nil, "GET", server.URL, "", http.Header{"upgrade": {"websocket"}}, nil),
		"smuggling":  abi.AppendRequest(nil, "GET", server.URL, "", http.Header{"A": {"b\r\nHost: other"}}, nil),
		"other site": abi.AppendRequest(nil, "GET", server.URL, "other", nil, nil),
		"garbage":    []byte("GET"),
	} {
		if _, err := pool.Do(t.Context(), rules, request); err == nil {
			t.Errorf("%s was sent", name)
		}
	}
}
