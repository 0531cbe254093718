package oci

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestLoginIsNotSentInTheClearUnasked(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	const host = "10.99.0.5:5000"
	if out, err := exec.Command(testenv.Tool(t, "ip"), "address", "add", "10.99.0.5/32", "dev", "lo").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	listener, err := net.Listen("tcp", host)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var heard atomic.Bool
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			heard.Store(true)
		}
		w.Header().Set("WWW-Authenticate", `Basic realm="registry"`)
		w.WriteHeader(http.StatusUnauthorized)
	}))
	pull := func(excused ...string) error {
		fn := manifest.New("shop")
		fn.Image, fn.InsecureRegistries = host+"/shop:1", excused
		_, _, err := Fetch(t.Context(), &fn, []byte(`{"username": "deployer", "password": "canary"}`), nil)
		return err
	}
	for _, excused := range [][]string{nil, {"10.99.0.5:5001"}} {
		if err := pull(excused...); heard.Load() || err == nil || !strings.Contains(err.Error(), `insecure_registries: ["`+host+`"]`) {
			t.Fatalf("with %q excused: the login was heard: %v; %v", excused, heard.Load(), err)
		}
	}
	if err := pull(host); !heard.Load() {
		t.Errorf("a host that is excused got no login: %v", err)
	}
}

func TestConfigurationThatIsTooLargeIsNotRead(t *testing.T) {
	registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/blobs/") {
			t.Error("the configuration was asked for")
		}
		w.Header().Set("Content-Type", "application/vnd.oci.image.manifest.v1+json")
		fmt.Fprintf(w, `{"schemaVersion": 2, "config": {"size": %d, "digest": "sha256:%064d"}}`, maxConfigBytes+1, 0)
	}))
	defer registry.Close()
	_, err := fromRegistry(t.Context(), registry.Listener.Addr().String()+"/shop:1", []byte(`{"username": "deployer", "password": "canary"}`), nil)
	if err == nil || !strings.Contains(err.Error(), "its configuration has") {
		t.Errorf("got %v", err)
	}
}
