package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/dispatch"
	"github.com/forktree/forktree/internal/plan/route"
)

const (
	maxInFlight    = 16384
	maxHeaderBytes = 32 << 10
	readTimeout    = 10 * time.Second
	writeTimeout   = 30 * time.Second
	idleTimeout    = 10 * time.Minute // load balancers keep connections for a spike

	// Bodies above smallBody share largeBodyBudget. Small ones are exempt, so
	// that slow uploads cannot keep buyers out.
	smallBody       = 16 << 10
	largeBodyBudget = 256 << 20

	ownHeaders      = "Forktree-"
	requestIDHeader = "Forktree-Request-Id"
)

// NewServer returns an HTTP server with the limits that a gateway needs.
func NewServer(handler http.Handler) *http.Server {
	return &http.Server{Handler: handler, ReadTimeout: readTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes}
}

// ServeHTTP serves /function/<name>/<path>, and /healthz.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	id := g.idPrefix + strconv.FormatUint(g.lastID.Add(1), 10)
	w.Header()[requestIDHeader] = []string{id}
	name, uri, ok := splitURI(r.URL.RequestURI())
	f := (*g.functions.Load())[name]
	switch {
	case !ok && r.URL.Path == "/healthz":
		io.WriteString(w, "ok\n")
		return
	case !ok:
		notFound.write(w, id)
		return
	case f == nil:
		unknownFunction.write(w, id)
		return
	}
	request, response := takeBuffer(), takeBuffer()
	defer returnBuffer(request)
	defer returnBuffer(response)
	answer, trouble := f.admit(r, uri, id, request, response)
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	if trouble == nil {
		trouble = writeAnswer(w, answer)
	}
	switch trouble {
	case nil:
		f.answered.Add(1)
		return
	case overloaded:
		f.refused.Add(1)
	default:
		f.failed.Add(1)
	}
	trouble.write(w, id)
}

// splitURI cuts /function/<name> off the front.
func splitURI(uri string) (name, rest string, ok bool) {
	name, ok = strings.CutPrefix(uri, "/function/")
	if !ok {
		return "", "", false
	}
	if end := strings.IndexAny(name, "/?"); end >= 0 {
		name, rest = name[:end], name[end:]
	}
	if !strings.HasPrefix(rest, "/") {
		rest = "/" + rest
	}
	return name, rest, true
}

// admit reads the request and serves it. The deadline runs from the end of the
// body, and nothing scarce is held before then.
func (f *Function) admit(r *http.Request, uri, id string, request, response *[]byte) (dispatch.Answer, *problem) {
	g, spec := f.gateway, f.spec.Load()
	size := r.ContentLength
	if size < 0 {
		size = spec.MaxBodyBytes
	}
	if size > spec.MaxBodyBytes {
		return dispatch.Answer{}, tooLarge
	}
	if size > smallBody {
		if !g.largeBodies.TryAcquire(size) {
			return dispatch.Answer{}, overloaded
		}
		defer g.largeBodies.Release(size)
	}
	body, trouble := readBody(*response, r.Body, size)
	if trouble != nil {
		return dispatch.Answer{}, trouble
	}
	fields := 1
	for name, values := range r.Header {
		if !passesThrough(name) {
			delete(r.Header, name)
		}
		fields += len(values)
	}
	if fields > abi.MaxFields {
		return dispatch.Answer{}, tooManyHeaders
	}
	r.Header[requestIDHeader] = []string{id}
	*request = abi.AppendRequest(*request, r.Method, uri, r.Host, r.Header, body)

	f.count(&f.entered)
	admitted := g.inFlight.Add(1) <= maxInFlight
	defer g.inFlight.Add(-1)
	if !admitted {
		return dispatch.Answer{}, overloaded
	}
	began := time.Now()
	answer, trouble := f.serve(*response, *request, route.Client, began.Add(spec.Deadline))
	f.requestTime.Add(int64(time.Since(began)))
	return answer, trouble
}

func readBody(dst []byte, body io.Reader, limit int64) ([]byte, *problem) {
	buffer := bytes.NewBuffer(dst)
	n, err := buffer.ReadFrom(io.LimitReader(body, limit+1))
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, tooSlow
	case err != nil:
		return nil, malformed
	case n > limit:
		return nil, tooLarge
	}
	return buffer.Bytes(), nil
}

func writeAnswer(w http.ResponseWriter, answer dispatch.Answer) *problem {
	response, err := abi.ParseResponse(answer.Response)
	if err != nil {
		return badResponse
	}
	header := w.Header()
	for _, field := range response.Header {
		if name := http.CanonicalHeaderKey(field.Name); passesThrough(name) {
			header[name] = append(header[name], field.Value)
		}
	}
	header["Forktree-Instance"] = []string{answer.Instance}
	header["Forktree-Snapshot"] = []string{answer.Snapshot}
	header["Content-Length"] = []string{strconv.Itoa(len(response.Body))}
	w.WriteHeader(response.Status)
	w.Write(response.Body)
	return nil
}

// passesThrough keeps clients and functions from forging the platform's headers,
// and from speaking for the connection.
func passesThrough(canonicalName string) bool {
	switch canonicalName {
	case "Connection", "Keep-Alive", "Proxy-Connection", "Te", "Trailer", "Transfer-Encoding", "Upgrade", "Content-Length":
		return false
	}
	return !strings.HasPrefix(canonicalName, ownHeaders)
}

// Buffers that have grown beyond keptBuffer are left to the collector.
const newBuffer, keptBuffer = 4 << 10, 64 << 10

var buffers = sync.Pool{New: func() any {
	b := make([]byte, 0, newBuffer)
	return &b
}}

func takeBuffer() *[]byte { return buffers.Get().(*[]byte) }

func returnBuffer(b *[]byte) {
	if cap(*b) <= keptBuffer {
		*b = (*b)[:0]
		buffers.Put(b)
	}
}
