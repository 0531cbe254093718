package web

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"strings"
	"testing"
)

type question struct {
	method, path, body string
	header             http.Header
	noLength           bool
}

var (
	plainText = http.Header{"Content-Type": {"text/plain"}}
	largeText = strings.Repeat("0123456789", 300_000)
)

var questions = []question{
	{path: "/get?a=1&a=2&b=%2F", header: http.Header{"X-Twice": {"1", "2"}, "Cookie": {"a=1; b=2"}}},
	{path: "/anything/a%2Fb;c"},
	{method: "HEAD", path: "/html"},
	{method: "HEAD", path: "/zeros?n=3000000"},
	{method: "OPTIONS", path: "/get"},
	{method: "DELETE", path: "/delete"},
	{method: "POST", path: "/post"},
	{method: "POST", path: "/post", body: "a=1&b=2", header: http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}},
	{method: "PATCH", path: "/patch", body: "short", header: plainText, noLength: true},
	{method: "PUT", path: "/put", body: largeText, header: plainText},
	{method: "PUT", path: "/put", body: largeText, header: plainText, noLength: true},
	{method: "PUT", path: "/put", body: largeText, header: http.Header{"Content-Type": {"text/plain"}, "Expect": {"100-continue"}}},
	{path: "/status/204"}, {path: "/status/304"}, {path: "/status/418"}, {path: "/status/429"}, {path: "/status/503"},
	{path: "/relative-redirect/2"},
	{path: "/basic-auth/a/b"},
	{path: "/basic-auth/a/b", header: http.Header{"Authorization": {"Basic YTpi"}}},
	{path: "/response-headers?Set-Cookie=a%3D1&Set-Cookie=b%3D2"},
	{path: "/etag/x", header: http.Header{"If-None-Match": {`"x"`}}},
	{path: "/encoding/utf8"}, {path: "/image/png"}, {path: "/xml"},
	{path: "/bytes/100000?seed=1"},
	{path: "/stream-bytes/100000?seed=2&chunk_size=999"},
	{path: "/range/30000"}, {path: "/zeros?n=3000000"},
	{path: "/range/30000", header: http.Header{"Range": {"bytes=7-20000"}}},
	{path: "/drip?duration=50ms&numbytes=5&delay=0"},
	{path: "/sse?count=3&duration=50ms", header: http.Header{"Accept": {"text/event-stream"}}},
	{path: "/trailers?Sum=1&Other=2"},
}

// compareWithDirect wants each answer to be what the same server gives with nothing in between.
func compareWithDirect(t *testing.T, direct, d door) {
	for _, h2 := range []bool{false, true} {
		for _, host := range []string{inHTTP1, inH2C} {
			straight, through := direct.client(t, host == inH2C), d.client(t, h2)
			for _, q := range questions {
				want := q.ask(t, straight, direct.url(host))
				if got := q.ask(t, through, d.url(host)); got != want {
					t.Errorf("%s %s%s, with HTTP/2 %v\n got %s\nwant %s", q.method, host, q.path, h2, got, want)
				}
			}
		}
	}
}

var (
	// ofTheWay matches the fields that tell of a request's way or time, or that frame its body.
	ofTheWay = regexp.MustCompile(`^(Forktree-|X-Forwarded-|(Forwarded|Via|Host|Date|Connection|Te|Expect|Transfer-Encoding|Content-Length)$)`)

	timestamps = regexp.MustCompile(`"timestamp":\d+|dur=[\d.]+`)
)

// ask describes all of an answer that should not depend on its way.
func (q question) ask(t *testing.T, client *http.Client, origin string) string {
	request, err := http.NewRequestWithContext(t.Context(), q.method, origin+q.path, strings.NewReader(q.body))
	must(t, err)
	request.Header.Set("User-Agent", "buyer")
	maps.Copy(request.Header, q.header)
	if q.noLength {
		request.ContentLength = -1
	}
	response, err := client.Do(request)
	must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(t, err)

	var seen map[string]any // the request, as the server got it
	if json.Unmarshal(body, &seen) == nil && seen["headers"] != nil {
		delete(seen, "url")
		delete(seen, "origin")
		maps.DeleteFunc(seen["headers"].(map[string]any), func(name string, _ any) bool { return ofTheWay.MatchString(name) })
		body, _ = json.Marshal(seen)
	} else if strings.HasPrefix(q.path, "/sse") {
		body = timestamps.ReplaceAll(body, nil)
	}
	var length int64 // a server that states one for a download lets its client show progress
	if strings.HasPrefix(q.path, "/zeros") || strings.HasPrefix(q.path, "/range") {
		length = response.ContentLength
	}
	maps.DeleteFunc(response.Header, func(name string, _ []string) bool { return ofTheWay.MatchString(name) })
	fields := timestamps.ReplaceAllString(fmt.Sprint(response.Header, response.Trailer), "")
	return fmt.Sprintf("%d %s length=%d %.300q, %d bytes, %.4x", response.StatusCode, fields, length, body, len(body), sha256.Sum256(body))
}
