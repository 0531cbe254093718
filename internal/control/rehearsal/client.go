package rehearsal

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/google/uuid"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/sys/hop"
	"github.com/forktree/forktree/internal/telemetry/purchase"
	"github.com/forktree/forktree/internal/telemetry/score"
)

const (
	// idPlaceholder in a request's path, header or body stands for a new UUID each time that it is sent.
	idPlaceholder = "{{id}}"
	// avoidFor is how long a gateway that takes no connections is passed over, as a load balancer would.
	avoidFor   = time.Second
	roomHeader = "Forktree-Room"
)

// A Gateway is where requests enter.
type Gateway struct {
	URL string `json:"url"`
	// Certificates are those that it may show, in DER. They name the shop and not the node, so they are compared whole.
	Certificates [][]byte `json:"certificates,omitempty"`
}

// A client sends requests to gateways in turn, and judges their answers.
type client struct {
	job     Job
	targets []*target
	turn    atomic.Uint64
}

type target struct {
	url        string
	transport  *http.Transport
	avoidUntil atomic.Int64 // from the job's start
}

func newClient(job Job) *client {
	var protocols http.Protocols
	protocols.SetHTTP1(!job.Plan.HTTP2)
	protocols.SetHTTP2(job.Plan.HTTP2)
	protocols.SetUnencryptedHTTP2(job.Plan.HTTP2)
	c := &client{job: job}
	for _, g := range job.Gateways {
		c.targets = append(c.targets, &target{url: g.URL, transport: &http.Transport{
			Protocols: &protocols, MaxIdleConnsPerHost: max(job.MaxOpen/len(job.Gateways), 1), DisableCompression: true,
			IdleConnTimeout: 5 * time.Second, TLSHandshakeTimeout: job.Plan.Patience(),
			DialContext:     (&net.Dialer{Timeout: job.Plan.Patience()}).DialContext,
			TLSClientConfig: &tls.Config{InsecureSkipVerify: true, VerifyConnection: g.verify},
		}})
	}
	return c
}

func (g Gateway) verify(state tls.ConnectionState) error {
	if !slices.ContainsFunc(g.Certificates, func(der []byte) bool { return bytes.Equal(der, state.PeerCertificates[0].Raw) }) {
		return errors.New("the gateway's certificate is not one that its node named")
	}
	return nil
}

func (c *client) close() {
	for _, t := range c.targets {
		t.transport.CloseIdleConnections()
	}
}

// next returns the next gateway that is not avoided, or any if all are.
func (c *client) next() (t *target) {
	for range c.targets {
		t = c.targets[c.turn.Add(1)%uint64(len(c.targets))]
		if t.avoidUntil.Load() <= int64(time.Since(c.job.Start)) {
			break
		}
	}
	return t
}

// exchange tries another gateway only if it got no connection. v is nil unless the request is of a buyer who queues.
func (c *client) exchange(ctx context.Context, r manifest.Request, v *visit) result {
	for range c.targets {
		t := c.next()
		answer, err := c.exchangeWith(ctx, t, r, v)
		op, _ := errors.AsType[*net.OpError](err)
		switch {
		case err == nil:
			return answer
		case ctx.Err() != nil:
			return result{outcome: score.Unanswered, why: "no answer"}
		case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE), errors.Is(err, syscall.EADDRNOTAVAIL):
			return result{outcome: score.Failed, why: "not sent: the generator had no descriptor or port left", unsent: true}
		case op == nil || op.Op != "dial":
			for errors.Unwrap(err) != nil { // the outer ones name ports, and would each be a kind of their own
				err = errors.Unwrap(err)
			}
			return result{outcome: score.Failed, why: "broken connection: " + err.Error()}
		}
		t.avoidUntil.Store(int64(time.Since(c.job.Start) + avoidFor))
	}
	return result{outcome: score.Failed, why: "no gateway takes connections"}
}

func (c *client) exchangeWith(ctx context.Context, t *target, r manifest.Request, v *visit) (result, error) {
	id := uuid.NewString()
	if v != nil {
		id = v.id
	}
	fill := func(text string) string { return strings.ReplaceAll(text, idPlaceholder, id) }
	request, err := http.NewRequestWithContext(ctx, r.Method, t.url+fill(r.Path), nil)
	if err != nil {
		return result{}, err
	}
	request.Body, request.ContentLength = bodyOf(r, id)
	for name, values := range r.Header {
		if !hop.Is(name) {
			request.Header.Add(name, fill(strings.Join(values, ", ")))
		}
	}
	request.Header.Set(abi.RehearsalHeader, c.job.Pass)
	if v != nil {
		request.Header.Set(roomHeader, "queue")
		if cookie := v.Cookie(); cookie != "" {
			request.Header.Set("Cookie", strings.Join(append(request.Header.Values("Cookie"), cookie), "; "))
		}
	}
	request.Host = cmp.Or(request.Header.Get("Host"), request.Host)
	response, err := t.transport.RoundTrip(request)
	if err != nil {
		return result{}, err
	}
	defer response.Body.Close()
	answer, err := c.judge(response)
	if header := response.Header; v != nil {
		answer.reply = purchase.Reply{
			Instance: header.Get(gateway.InstanceHeader), Waiting: header.Get(roomHeader) == "waiting",
			RetryAfter: header.Get("Retry-After"), SetCookie: header.Values("Set-Cookie"),
		}
	}
	return answer, err
}

// bodyOf copies nothing, since thousands of requests may be open with the same large body.
func bodyOf(r manifest.Request, id string) (_ io.ReadCloser, length int64) {
	var parts []io.Reader
	for i, text := range strings.Split(r.Body, idPlaceholder) {
		if i > 0 {
			parts, length = append(parts, strings.NewReader(id)), length+int64(len(id))
		}
		parts, length = append(parts, strings.NewReader(text)), length+int64(len(text))
	}
	parts, length = append(parts, bytes.NewReader(r.Binary)), length+int64(len(r.Binary))
	if length == 0 {
		return http.NoBody, 0
	}
	return io.NopCloser(io.MultiReader(parts...)), length
}

// judge reads an answer to its end. An event stream has none, and counts once it has begun.
func (c *client) judge(response *http.Response) (result, error) {
	if response.Header.Get(gateway.InstanceHeader) == "" {
		return judgeProblem(response)
	}
	if !abi.IsEventStream(response.Header.Get("Content-Type")) {
		if _, err := io.Copy(io.Discard, response.Body); err != nil {
			return result{}, err
		}
	}
	if status := cmp.Or(response.Trailer.Get("Grpc-Status"), response.Header.Get("Grpc-Status"), "0"); status != "0" {
		return result{outcome: score.Wrong, why: "gRPC status " + status[:min(len(status), 3)]}, nil
	}
	if response.StatusCode >= http.StatusBadRequest && !slices.Contains(c.job.Plan.Accept, response.StatusCode) {
		return result{outcome: score.Wrong, why: "status " + strconv.Itoa(response.StatusCode)}, nil
	}
	return result{outcome: score.Good}, nil
}

// judgeProblem takes one of the platform's own errors.
func judgeProblem(response *http.Response) (result, error) {
	var problem struct{ Code string }
	body, err := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	_ = json.Unmarshal(body, &problem) // in gRPC the code is in the header
	code := cmp.Or(problem.Code, response.Header.Get("Forktree-Problem"), "status "+strconv.Itoa(response.StatusCode)+" from no instance")
	if code == "overloaded" || response.StatusCode == http.StatusTooManyRequests {
		return result{outcome: score.Refused, why: code}, err
	}
	return result{outcome: score.Failed, why: code}, err
}
