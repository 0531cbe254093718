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

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/types"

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

func TestRegistryThatIsExcusedIsAskedWithoutTLSAtAnyAddress(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	if out, err := exec.Command(testenv.Tool(t, "ip"), "address", "add", "100.64.0.1/32", "dev", "lo").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for host, excused := range map[string][]string{"100.64.0.1:5000": {"100.64.0.1:5000"}, "127.0.0.2:5000": nil} {
		listener, err := net.Listen("tcp", host)
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no such shop", http.StatusNotFound) }))
		if _, err := fromRegistry(t.Context(), host+"/shop:1", []byte("{}"), excused); !strings.Contains(fmt.Sprint(err), "no such shop") {
			t.Errorf("%s was not reached: %v", host, err)
		}
	}
}

func TestIndexGivesTheImageThatEveryProcessorRuns(t *testing.T) {
	index := &v1.IndexManifest{}
	for _, variant := range []string{"v10", "v3", "v2", "v4"} {
		own := platform
		own.Variant = variant
		index.Manifests = append(index.Manifests, v1.Descriptor{MediaType: types.OCIManifestSchema1, Platform: &own})
	}
	got, err := imageIn(v1.Descriptor{MediaType: types.OCIImageIndex}, func(v1.Descriptor) (*v1.IndexManifest, error) { return index, nil })
	if err != nil || got.Platform.Variant != "v2" {
		t.Errorf("got %v, %v", got.Platform, err)
	}
}
