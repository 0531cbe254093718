package cli

import (
	"encoding/base64"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/manifest"
)

func TestInvokeSaysWhetherTheFunctionMayHaveRun(t *testing.T) {
	hangUp := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	dying, untrusted := httptest.NewServer(hangUp), httptest.NewUnstartedServer(hangUp)
	defer dying.Close()
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()

	for url, want := range map[string]string{dying.URL: "may have run", untrusted.URL: "was not sent"} {
		_, _, err := send(t.Context(), url, manifest.Request{Method: http.MethodGet, Path: "/", Header: http.Header{}}, 0)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestInvokeSendsTheHostAndEveryHeaderThatItIsGiven(t *testing.T) {
	echo := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.Host, r.RequestURI, r.Header["Seat"], "\xff")
	}))
	defer echo.Close()
	specs := map[string]manifest.Function{"shop": {Hosts: []string{"*.shop.test"}}, "admin": {Hosts: []string{"admin.test"}}}
	node := &apiv1.MembersResponse{Hosts: map[string]string{"flag.test": "shop"}, Domain: "fn.test"}
	if uri, err := addressTo("shop", manifest.Request{Path: "/healthz", Header: http.Header{"Host": {"flag.test"}}}, echo.URL, node, specs); err == nil {
		t.Errorf("the gateway would answer %s itself", uri)
	}
	for host, uri := range map[string]string{
		"other.test": "/function/shop/buy?n=1", "paris.shop.test": "/buy?n=1", "flag.test": "/buy?n=1", "shop.fn.test": "/buy?n=1", "admin.test": "",
	} {
		request := manifest.Request{Method: http.MethodGet, Path: "/buy?n=1", Header: http.Header{"Seat": {"the sample's"}}}
		err := invokeOptions{headers: []string{"host: " + host, "Seat: A1", "seat: A2"}}.override(invokeCommand(), &request)
		if err == nil {
			request.Path, err = addressTo("shop", request, echo.URL, node, specs)
		}
		if (err != nil) != (uri == "") {
			t.Fatalf("%s: %v", host, err)
		} else if err != nil {
			continue
		}
		response, body, err := send(t.Context(), echo.URL, request, 0)
		if want := host + uri + "[A1 A2]\xff"; err != nil || string(body) != want {
			t.Fatalf("got %q, %v; want %q", body, err, want)
		}
		var printed strings.Builder
		if printResponse(&printed, response, body, false, true); !strings.Contains(printed.String(), base64.StdEncoding.EncodeToString(body)) {
			t.Errorf("the body is not in %s", &printed)
		}
	}
}
