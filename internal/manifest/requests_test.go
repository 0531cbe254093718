package manifest

import (
	"net/http"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestRequestsAsPeopleSaveThem(t *testing.T) {
	const first, second = `{"method": "post", "path": "\/order", "body": {"name": "Zoë"}}`, `{"headers": {"x-seats": 2}, "body": null}`
	want := []Request{
		{Method: "POST", Path: "/order", Header: http.Header{"Content-Type": {"application/json"}}, Body: `{"name": "Zoë"}`},
		{Method: "GET", Path: "/", Header: http.Header{"X-Seats": {"2"}}},
	}
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(first + "\r\n" + second)
	for _, text := range []string{
		first + "\n" + second, wide,
		"\ufeff\r\n" + first + " \r\n\r\n\t" + second + "\r\n\r\n",
		"[\n\t" + first + ",\n\t" + second + "\n]\n",
		"# orders\n- method: POST\n  path: /order\n  header: {Content-Type: application/json}\n  body: '{\"name\": \"Zoë\"}'\n- header: {X-Seats: 2}",
	} {
		if got, err := ReadRequests("f", strings.NewReader(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q reads as %+v, %v", text, got, err)
		}
	}
}

func TestABadRequestIsNamedByItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"\n\n":                                  "f:1: there is no request",
		"GET /\n":                               "f:1: this is not a list",
		"{}\n\n{\"path\": \"/\"\n{}":            "f:3: not valid JSON",
		"{}\n}":                                 "f:2: not valid JSON",
		"[{},\n{}":                              "f:2: not valid JSON",
		"{}\n7":                                 "f:2: this is not a request",
		"{}\r\n{\"url\": \"/\"}":                "f:2: url: unknown key",
		"{}\n{\"path\": \"order\"}":             "f:2: path:",
		"{}\n{\"body\": \"Zo\xeb\"}":            "f:2: this is not UTF-8",
		`{"path": "/a", "path": "/b"}`:          "f:1: path: already set",
		`{"header": {"A": "b\r\nC: d"}}`:        "f:1: header:",
		"- path: /\n- method: G T\n":            "f:2: method:",
		strings.Repeat(" ", MaxRequestsBytes+1): "f is over 8 MB",
	} {
		if _, err := ReadRequests("f", strings.NewReader(text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%.50q gives %v; want %s", text, err, want)
		}
	}
}
