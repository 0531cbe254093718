package cost

import (
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// BenchmarkNative is what BenchmarkRequest's checkout is held against: the same handler under
// net/http on one processor, behind nginx with one thread and kept connections.
func BenchmarkNative(b *testing.B) {
	if _, err := exec.LookPath("nginx"); err != nil {
		b.Skip("it needs nginx")
	}
	dir, upstream := b.TempDir(), freeAddress(b)
	server := exec.CommandContext(b.Context(), buildNative(b, dir))
	server.Env = []string{"GOMAXPROCS=1", "HEAP_MB=" + heapMB, "ADDRESS=" + upstream}
	listen(b, server, upstream)
	front, nginx := startNginx(b, upstream, proxyToShop)
	measureRates(b, target{front, "checkout"}, func() (nodes, workers time.Duration) {
		return processorTime(nginx), processorTime(server.Process.Pid)
	})
}

// buildNative compiles the checkout with two more files, which serve its handler.
func buildNative(b *testing.B, dir string) string {
	root, program := clustertest.Root(b), filepath.Join(dir, "native")
	overlay, _ := json.Marshal(map[string]map[string]string{"Replace": {
		filepath.Join(root, "sdk/native.go"): write(b, dir, "sdk.go",
			`package sdk; import "net/http"; func Serve(address string) error { return http.ListenAndServe(address, function.handler) }`),
		filepath.Join(root, "examples/checkout/z.go"): write(b, dir, "main.go",
			`package main; import ("os"; "github.com/forktree/forktree/sdk"); func init() { panic(sdk.Serve(os.Getenv("ADDRESS"))) }`),
	}})
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", write(b, dir, "overlay.json", string(overlay)), "-o", program, ".")
	build.Dir = filepath.Join(root, "examples/checkout")
	if out, err := build.CombinedOutput(); err != nil {
		b.Fatalf("%v\n%s", err, out)
	}
	return program
}

func write(b *testing.B, dir, name, text string) string {
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		b.Fatal(err)
	}
	return path
}

func freeAddress(b *testing.B) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

// listen starts a program, and waits until it accepts connections.
func listen(b *testing.B, program *exec.Cmd, address string) {
	program.Stderr = os.Stderr
	if err := program.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = program.Wait() }) // it is killed
	clustertest.Eventually(b, func() error {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			conn.Close()
		}
		return err
	})
}
