package process

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/manifest"
)

// adoptGRPCStatus makes the whole answer to a gRPC call one that the checks of a deploy and of a start can judge.
func (r *response) adoptGRPCStatus(uri string, trailer http.Header) {
	if r.status != http.StatusOK {
		return
	}
	field := func(name string) string {
		inHead, _ := valueOf(r.fields, name)
		return cmp.Or(trailer.Get(name), inHead)
	}
	code := codes.Unknown
	if number, err := strconv.ParseUint(field("Grpc-Status"), 10, 32); err == nil {
		code = codes.Code(number)
	}
	switch isCheck := uri == manifest.GRPCHealthCheck; {
	case isCheck && code == codes.Unimplemented: // a server with no health service is ready once it answers
	case isCheck && code == codes.OK && !saysServing(r.body):
		r.status, r.body = http.StatusServiceUnavailable, []byte("gRPC's health check did not say SERVING")
	case code != codes.OK:
		message, _ := url.PathUnescape(field("Grpc-Message"))
		r.status, r.body = statusOf(code), fmt.Appendf(nil, "gRPC status %v: %s", code, message)
	}
}

func saysServing(body []byte) bool {
	const prefixBytes = 5 // of every message
	var health grpc_health_v1.HealthCheckResponse
	return len(body) >= prefixBytes && proto.Unmarshal(body[prefixBytes:], &health) == nil &&
		health.Status == grpc_health_v1.HealthCheckResponse_SERVING
}

// statusOf tells only whose fault a failure is, and whether it may pass.
func statusOf(code codes.Code) int {
	switch code {
	case codes.Unavailable:
		return http.StatusServiceUnavailable
	case codes.Unknown, codes.DeadlineExceeded, codes.Unimplemented, codes.Internal, codes.DataLoss:
		return http.StatusInternalServerError
	}
	return http.StatusBadRequest
}
