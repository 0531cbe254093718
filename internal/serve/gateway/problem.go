package gateway

import (
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

// A problem is one of the platform's own errors. Its code never changes.
type problem struct {
	code       string
	status     int
	mayHaveRun bool
	detail     string
}

// statusClientClosed is nginx's, and has no name in package http.
const statusClientClosed = 499

var (
	notFound        = &problem{"not_found", http.StatusNotFound, false, "Functions are served at /function/NAME/PATH."}
	unknownFunction = &problem{"unknown_function", http.StatusNotFound, false, "No function of that name is deployed."}
	tooLarge        = &problem{"request_too_large", http.StatusRequestEntityTooLarge, false, "The body is larger than the function's manifest allows."}
	tooManyHeaders  = &problem{"too_many_headers", http.StatusRequestHeaderFieldsTooLarge, false, "The request has too many header fields, or too long a header."}
	targetTooLong   = &problem{"target_too_long", http.StatusRequestURITooLong, false, "The request's path and query are too long."}
	noProxyHeader   = &problem{"bad_request", http.StatusBadRequest, false, "A trusted proxy must send a PROXY header first."}
	tooSlow         = &problem{"request_timeout", http.StatusRequestTimeout, false, "The body did not arrive in time."}
	malformed       = &problem{"bad_request", http.StatusBadRequest, false, "The request is not well-formed HTTP."}
	noRequest       = &problem{"request_timeout", http.StatusRequestTimeout, false, "The connection was unused for too long. Send the request on a new one."}
	hasTrailers     = &problem{"bad_request", http.StatusBadRequest, false, "The request has trailers that cannot reach the function. Send them as headers, or to a server announce them in Trailer."}
	noWebSocket     = &problem{"streaming_unsupported", http.StatusNotImplemented, false, "Only a server can take a WebSocket, and this is a Go function."}
	overloaded      = &problem{"overloaded", http.StatusTooManyRequests, false, "No instance can take the request within its deadline. It is safe to send it again."}
	overShare       = &problem{"overloaded", http.StatusTooManyRequests, false, "The function is overloaded, and this client has had its share. It is safe to send the request again."}
	tooManyStreams  = &problem{"overloaded", http.StatusTooManyRequests, false, "The node has no room for another stream."}
	rateLimited     = &problem{"rate_limited", http.StatusTooManyRequests, false, "This client has sent more than the function's rate limit allows. It is safe to send the request again."}
	hungUp          = &problem{"client_closed_request", statusClientClosed, false, "The client closed its side of the connection while the request waited for an instance."}
	noSnapshot      = &problem{"snapshot_unreachable", http.StatusServiceUnavailable, false, "The function has no instance, and no copy of its snapshot can be reached to start one."}
	draining        = &problem{"draining", http.StatusServiceUnavailable, false, "The node is out of service. Send requests to another."}
	cutOff          = &problem{"cut_off", http.StatusServiceUnavailable, false, "The node has no instance, can start none, and reaches no node that can."}
	instanceFailed  = &problem{"instance_failed", http.StatusBadGateway, true, "The instance died while it had the request."}
	badResponse     = &problem{"bad_response", http.StatusBadGateway, true, "The function's response is missing, too large or not well formed."}
	nodeLost        = &problem{"node_lost", http.StatusBadGateway, true, "The node that had the request stopped answering."}
	timedOut        = &problem{"function_timeout", http.StatusGatewayTimeout, true, "The function ran past its timeout and was killed."}
	answerDropped   = &problem{"answer_dropped", http.StatusServiceUnavailable, true, "The function answered, but too many large answers are waiting to be sent."}
	nodeFailed      = &problem{"internal_error", http.StatusInternalServerError, true, "The node failed on the request. Its log says why."}
	needsHTTP11     = &problem{"streaming_unsupported", http.StatusNotImplemented, true, "Behind a proxy, this answer needs HTTP/1.1 or later."}
	noTunnel        = &problem{"streaming_unsupported", http.StatusNotImplemented, false, "CONNECT is not supported: a gateway makes no tunnels."}
	// notIdempotent is for other nodes alone.
	notIdempotent = &problem{"overloaded", http.StatusTooManyRequests, false, "The instance that was free is of a revision that is not idempotent."}
)

// afterRunning is the same problem, for a request that the function had begun to read.
func (p problem) afterRunning() *problem {
	p.mayHaveRun = true
	return &p
}

func (p *problem) write(x *Exchange, requestID abi.Field) {
	p.writeWithRetry(x, requestID, 1)
}

// writeWithRetry is write, with the seconds that a 429 tells the client to wait.
func (p *problem) writeWithRetry(x *Exchange, requestID abi.Field, seconds int) {
	if mediaType := x.grpcType(); mediaType != "" {
		x.answer(abi.Response{Status: http.StatusOK}, append(p.forGRPC(mediaType, seconds), requestID)...)
		return
	}
	var body []byte
	x.addStatus(p.status)
	if x.h2 != nil && x.h2.ofHog {
		x.addField(problemHeader, p.code)
	} else {
		x.addField("Content-Type", "application/problem+json")
		body = p.document(requestID.Value)
	}
	if p.status == http.StatusTooManyRequests {
		x.addField("Retry-After", strconv.Itoa(seconds))
	}
	x.addField(requestID.Name, requestID.Value)
	x.addField("Date", dateOf(time.Now()))
	x.endAnswer(abi.Response{Status: p.status, Body: body}, nil)
}

// The refusals of which a flood is made are written out once, as far as the request's id.
var openings = map[*problem][]byte{overloaded: overloaded.opening(), overShare: overShare.opening(), rateLimited: rateLimited.opening()}

// document is the problem in JSON.
func (p *problem) document(requestID string) []byte {
	opening := openings[p]
	if opening == nil {
		opening = p.opening()
	}
	b := make([]byte, 0, len(opening)+len(requestID)+len(`""}`+"\n"))
	return append(appendJSON(append(b, opening...), requestID), "}\n"...)
}

func (p *problem) opening() (b []byte) {
	b = appendJSON(append(b, `{"type":"about:blank","title":`...), http.StatusText(p.status))
	b = strconv.AppendInt(append(b, `,"status":`...), int64(p.status), 10)
	b = appendJSON(append(b, `,"code":`...), p.code)
	b = appendJSON(append(b, `,"detail":`...), p.detail)
	b = strconv.AppendBool(append(b, `,"may_have_run":`...), p.mayHaveRun)
	return append(b, `,"request_id":`...)
}

func appendJSON(dst []byte, text string) []byte {
	for _, c := range []byte(text) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			quoted, _ := json.Marshal(text) // a string cannot fail
			return append(dst, quoted...)
		}
	}
	return append(append(append(dst, '"'), text...), '"')
}
