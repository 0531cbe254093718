package gateway

import (
	"bytes"
	"net/http"
	"strconv"

	"google.golang.org/grpc/codes"

	"github.com/forktree/forktree/internal/abi"
)

// These fields tell a gRPC client what a problem document would.
const problemHeader, mayHaveRunHeader = "Forktree-Problem", "Forktree-May-Have-Run"

// grpcType returns the request's media type if that is one of gRPC's or gRPC-Web's, and otherwise "".
func (x *Exchange) grpcType() string {
	if mediaType := x.request.Header.Peek("Content-Type"); bytes.HasPrefix(mediaType, []byte("application/grpc")) {
		return string(mediaType)
	}
	return ""
}

// forGRPC is the problem as an answer with a status and no message.
func (p *problem) forGRPC(mediaType string, retrySeconds int) []abi.Field {
	fields := []abi.Field{
		{Name: "Content-Type", Value: mediaType},
		{Name: "Grpc-Status", Value: strconv.Itoa(int(p.grpcCode()))},
		{Name: "Grpc-Message", Value: p.code + ": " + p.detail}, // none has a character that gRPC would escape
		{Name: problemHeader, Value: p.code},
		{Name: mayHaveRunHeader, Value: strconv.FormatBool(p.mayHaveRun)},
	}
	if p.status == http.StatusTooManyRequests {
		fields = append(fields, abi.Field{Name: "Grpc-Retry-Pushback-Ms", Value: strconv.Itoa(1000 * retrySeconds)})
	}
	return fields
}

// grpcCode is Unavailable, on which clients retry, only if the function has not run.
func (p *problem) grpcCode() codes.Code {
	switch {
	case p.status == http.StatusGatewayTimeout, p.status == http.StatusRequestTimeout:
		return codes.DeadlineExceeded
	case p == rateLimited, p.status == http.StatusRequestEntityTooLarge, p.status == http.StatusRequestHeaderFieldsTooLarge:
		return codes.ResourceExhausted
	case p.mayHaveRun:
		return codes.Internal
	case p.status == http.StatusNotFound, p.status == http.StatusNotImplemented:
		return codes.Unimplemented
	case p.status == http.StatusTooManyRequests, p.status == http.StatusServiceUnavailable:
		return codes.Unavailable
	case p == hungUp:
		return codes.Canceled
	}
	return codes.Internal
}
