package web

import (
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// BenchmarkBesideHAProxy has h2load ask the same site through one thread of HAProxy and through its node, three times in turn.
// It reports the median of each one's processor time for a request.
func BenchmarkBesideHAProxy(b *testing.B) {
	s := openShop(b, 1)
	peer, peerPID := startPlainHAProxy(b, s.direct)
	s.awaitServing(b, peer)
	upload := []string{"-d", writeFile(b, make([]byte, 4<<20))}
	const rpc = "/grpc.testing.TestService/"
	for _, c := range []struct {
		name, host, path string
		args             []string
	}{
		{"download-4MB", inHTTP1, "/zeros?n=4194304", []string{"--h1"}},
		{"download-4MB-h2", inHTTP1, "/zeros?n=4194304", nil},
		{"download-4MB-h2c", inH2C, "/zeros?n=4194304", nil},
		{"download-200KB", inHTTP1, "/zeros?n=200000", []string{"--h1"}},
		{"upload-4MB", inHTTP1, "/sink", append([]string{"--h1"}, upload...)},
		{"upload-4MB-h2", inHTTP1, "/sink", upload},
		{"upload-4MB-h2c", inH2C, "/sink", upload},
		{"100-events", inHTTP1, "/events?n=100", []string{"--h1"}},
		{"100-events-h2", inHTTP1, "/events?n=100", nil},
		{"grpc-unary", inH2C, rpc + "UnaryCall", grpcArgs(b, &pb.SimpleRequest{Payload: &pb.Payload{Body: make([]byte, 100)}})},
		{"grpc-100-messages", inH2C, rpc + "StreamingOutputCall", grpcArgs(b, &pb.StreamingOutputCallRequest{
			ResponseParameters: slices.Repeat([]*pb.ResponseParameters{{Size: 100}}, 100),
		})},
	} {
		b.Run(c.name, func(b *testing.B) {
			var ofPeer, ofNode []float64
			for range 3 {
				ofPeer = append(ofPeer, timeOfRequest(b, peerPID, peer, c.host, c.path, c.args))
				ofNode = append(ofNode, timeOfRequest(b, s.serving.PID(), s.local, c.host, c.path, c.args))
			}
			slices.Sort(ofPeer)
			slices.Sort(ofNode)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(ofPeer[1], "haproxy-µs")
			b.ReportMetric(ofNode[1], "node-µs")
			b.ReportMetric(ofNode[1]/ofPeer[1], "times")
		})
	}
}

var h2loadCounts = regexp.MustCompile(`(\d+) succeeded, 0 failed, 0 errored`)

// timeOfRequest keeps four connections busy for a second, and returns the process's microseconds for each request.
func timeOfRequest(b *testing.B, pid int, d door, host, path string, args []string) float64 {
	before, err := cores.ProcessTime(pid)
	must(b, err)
	said, err := exec.CommandContext(b.Context(), testenv.Tool(b, "h2load"),
		slices.Concat(args, []string{"-D1", "-c4", "-H", ":authority: " + host, "http://" + d.addr + path})...).CombinedOutput()
	counts := h2loadCounts.FindSubmatch(said)
	if err != nil || counts == nil {
		b.Fatalf("%v: %s", err, said)
	}
	after, err := cores.ProcessTime(pid)
	must(b, err)
	requests, _ := strconv.ParseFloat(string(counts[1]), 64)
	return float64((after - before).Microseconds()) / requests
}

func grpcArgs(b *testing.B, request proto.Message) []string {
	message, err := proto.Marshal(request)
	must(b, err)
	framed := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	return []string{"-d", writeFile(b, framed), "-H", "content-type: application/grpc", "-H", "te: trailers"}
}

func writeFile(t testing.TB, contents []byte) (path string) {
	path = filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(path, contents, 0o600))
	return path
}

// startPlainHAProxy speaks to the site as a node would, by the request's host.
func startPlainHAProxy(b *testing.B, site door) (_ door, pid int) {
	ports, claim, err := local.ClaimPorts(1)
	must(b, err)
	b.Cleanup(claim.Release)
	front := door{name: "HAProxy alone", addr: fmt.Sprint("127.0.0.1:", ports[0])}
	proxy := exec.CommandContext(b.Context(), testenv.Tool(b, "haproxy"), "-db", "-f", writeFile(b, fmt.Appendf(nil, `
		global
			nbthread 1
			maxconn 100
		defaults
			mode http
			timeout client 1m
			timeout server 1m
			timeout connect 1m
		listen one
			bind %s
			use_backend two if { hdr_beg(host) %s }
			server site %s
		backend two
			server site %[3]s proto h2`+"\n", front.addr, inH2C, site.addr)))
	must(b, proxy.Start())
	b.Cleanup(func() { _ = proxy.Wait() }) // it is killed
	return front, proxy.Process.Pid
}
