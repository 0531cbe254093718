package manifest

import (
	"encoding/binary"
	"maps"
	"net/http"
	"strings"

	"github.com/forktree/forktree/internal/abi"
)

// GRPCHealthCheck as the ready path says that a server speaks gRPC. The node's own requests to it are then unary calls.
const GRPCHealthCheck = "/grpc.health.v1.Health/Check"

// SpeaksH2C reports whether the server is spoken to in HTTP/2.
func (s Server) SpeaksH2C() bool {
	return s.Protocol == ProtocolH2C || s.Protocol == "" && s.Ready == GRPCHealthCheck
}

func (s Server) speaksGRPC() bool { return s.SpeaksH2C() && s.Ready == GRPCHealthCheck }

// ReadyRequest returns the request for ReadyPath, in package abi's format.
func (f Function) ReadyRequest() []byte {
	return f.ownRequest(http.MethodGet, f.ReadyPath(), http.Header{}, nil)
}

// HookRequest returns the request for a hook. It may add to the header.
func (f Function) HookRequest(path string, header http.Header, body []byte) []byte {
	return f.ownRequest(http.MethodPost, path, header, body)
}

func (f Function) ownRequest(method, path string, header http.Header, body []byte) []byte {
	method, path, body = f.frame(method, path, header, body)
	return abi.AppendRequest(nil, method, strings.ReplaceAll(path, " ", "%20"), f.ProbeHost(), header, body)
}

// AsSent returns a request that is written like a sample as a client would send it.
func (f Function) AsSent(r Request) Request {
	if !f.SpeaksH2C() {
		return r
	}
	framed := Request{Header: http.Header{}}
	maps.Copy(framed.Header, r.Header)
	framed.Method, framed.Path, framed.Binary = f.frame(r.Method, r.Path, framed.Header, append([]byte(r.Body), r.Binary...))
	if !abi.IsGRPC(framed.Header.Get("Content-Type")) {
		return r
	}
	return framed
}

// frame makes the body a gRPC call's one message, unless the header says that it is something else.
// "/" names no method, and stands for the health check.
func (f Function) frame(method, path string, header http.Header, body []byte) (string, string, []byte) {
	contentType := header.Get("Content-Type")
	if f.speaksGRPC() && contentType == "" {
		contentType = abi.GRPC
		header.Set("Content-Type", contentType)
	}
	if f.SpeaksH2C() && abi.IsGRPC(contentType) {
		const uncompressed = 0
		method, body = http.MethodPost, append(binary.BigEndian.AppendUint32([]byte{uncompressed}, uint32(len(body))), body...)
		if path == "/" {
			path = GRPCHealthCheck
		}
	}
	return method, path, body
}
