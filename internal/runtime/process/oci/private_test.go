package oci

import (
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestRegistryMayNameItsTokenServiceAndStoreByPrivateAddresses(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	const registry, tokens, store = "10.99.0.1:5000", "10.99.0.1:5001", "10.99.0.2:9000"
	if out, err := exec.Command(testenv.Tool(t, "ip"), "address", "add", "10.99.0.1/24", "dev", "lo").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, host := range []string{registry, tokens, store} {
		listener, err := net.Listen("tcp", host)
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch login := r.Header.Get("Authorization"); {
			case r.Host == tokens:
				fmt.Fprint(w, `{"token": "pass"}`)
			case r.Host == store:
				http.Error(w, fmt.Sprintf("the store got the login %q", login), http.StatusNotFound)
			case login == "Bearer pass":
				http.Redirect(w, r, "http://"+store+r.URL.Path, http.StatusTemporaryRedirect)
			default:
				w.Header().Set("WWW-Authenticate", `Bearer realm="http://`+tokens+`/token",service="registry"`)
				w.WriteHeader(http.StatusUnauthorized)
			}
		}))
	}
	for want, excused := range map[string][]string{
		`the store got the login ""`:       {registry, tokens, store},
		"give " + store + " a certificate": {registry, tokens},
	} {
		if _, err := fromRegistry(t.Context(), registry+"/shop:1", []byte("{}"), excused); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %q excused, got %v", excused, err)
		}
	}
}
