package gateway

import (
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/sys/hop"
	"github.com/forktree/forktree/internal/sys/panics"
	"github.com/forktree/forktree/internal/telemetry/tracing"
)

const (
	ownHeaders      = "Forktree" // the first word of their names
	requestIDHeader = calls.RequestIDHeader
	snapshotHeader  = "Forktree-Snapshot"
	// InstanceHeader is on every answer of a function's, and on none of the platform's own.
	InstanceHeader = "Forktree-Instance"
)

// Handle serves /function/<name>/<path>, the functions' own host names, and the
// health checks.
func (g *Gateway) Handle(x *Exchange) {
	id := abi.Field{Name: requestIDHeader, Value: g.idPrefix + strconv.FormatUint(g.lastID.Add(1), 10)}
	defer func() {
		if bug := recover(); bug != nil {
			panics.Report(nil, "the request "+id.Value, bug)
			if x.last = true; !x.answering {
				nodeFailed.write(x, id)
			}
		}
	}()
	uri, host := x.Target()
	directory := g.directory.Load()
	f, rest, ok := directory.find(x)
	x.last = x.last || g.draining.Load()
	if x.unreadable == nil && x.from == nil && (isHealthCheck(uri) || !ok || f == nil || x.asksForStream()) {
		defer x.account.assign(x.owner)
		g.paceOwnAnswer(x, host)
	}
	switch {
	case x.unreadable != nil:
		x.unreadable.write(x, id)
	case isHealthCheck(uri):
		g.answerHealthCheck(x, uri, id)
	case !ok:
		notFound.write(x, id)
	case f == nil:
		unknownFunction.write(x, id)
	case x.asksForStream():
		streamAsked.write(x, id)
	case x.from != nil:
		f.handleCall(x, rest, host, id)
	default:
		f.handle(x, rest, host, id)
	}
}

func (f *Function) handle(x *Exchange, uri, host string, id abi.Field) {
	span := f.traceClient(x)
	defer x.account.assign(x.owner)
	answer, trouble := f.admit(x, uri, host, id)
	if span != nil {
		span.End(outcomeOf(id.Value, answer, trouble))
	}
	if trouble == nil {
		switch response, err := abi.ParseResponse(answer.Response); {
		case err != nil:
			trouble = badResponse
		case isStream(response):
			trouble = streamAnswered
		case !f.holdAnswer(x, uri, answer.Response):
			trouble = answerDropped
		default:
			defer x.account.budget.releaseAnswer(answer.Response)
			f.answered.Add(1)
			x.answer(response, id,
				abi.Field{Name: InstanceHeader, Value: answer.Instance},
				abi.Field{Name: snapshotHeader, Value: answer.Snapshot})
			return
		}
	}
	switch trouble {
	case rateLimited:
		f.rateLimited.Add(1)
	case overShare:
		f.overShare.Add(1)
		fallthrough
	case overloaded, hungUp:
		f.refused.Add(1)
	default:
		f.failed.Add(1)
	}
	if trouble == overloaded && f.noSnapshot.Load() {
		trouble = noSnapshot
	}
	if trouble == overloaded {
		trouble.writeWithRetry(x, id, f.retryAfter())
		return
	}
	trouble.write(x, id)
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
func (f *Function) admit(x *Exchange, uri, host string, id abi.Field) (dispatch.Answer, *problem) {
	g, spec := f.gateway, f.spec.Load()
	from, client := g.identify(x, host)
	if x.call == nil {
		x.account.budget.noteCaller(x.account.budget.shareOf(client))
	}
	trouble := x.encode(uri, host, from, id, int(spec.MaxBodyBytes))
	budget := spec.Deadline
	if trouble == nil && x.call != nil {
		budget, trouble = admitCall(x.call.Terms, budget)
	} else if trouble == nil && !f.withinRateLimit(x.encoded, spec.RateLimit) {
		f.pause(x.hangUp.ctx, client)
		return dispatch.Answer{}, rateLimited
	}
	if trouble == nil && !(x.hold(0) && f.expectsRoom(x, uri)) {
		trouble = x.refusal()
	}
	if trouble == nil || trouble == overloaded { // a refusal is demand too
		f.count(&f.entered)
	}
	if trouble != nil {
		return dispatch.Answer{}, trouble
	}
	ctx := x.hangUp.beginRequest(x.in)
	defer x.hangUp.endRequest()
	ctx, endCall := x.callContext(ctx)
	defer endCall()
	began := time.Now()
	answer, trouble := f.serve(ctx, x.response, x.encoded, route.Client, began.Add(budget))
	took := time.Since(began)
	f.requestTime.Add(int64(took))
	f.latencies.record(took, spec.Deadline, trouble == nil)
	return answer, trouble
}

// encode reads the body, and leaves the request in x.encoded.
func (x *Exchange) encode(uri, host string, from sender, id abi.Field, bodyLimit int) *problem {
	b := abi.BeginRequest(x.encoded[:0], string(x.request.Header.Method()), uri, host)
	traced := x.traceparent != ""
	if traced {
		b.AddField([]byte(tracing.Header), []byte(x.traceparent))
	}
	named := x.namedByConnection()
	for rawName, value := range x.request.Header.AllInOrder() {
		if name := string(rawName); passesThrough(name) && !named.Has(name) && (x.call != nil || from.maySend(rawName)) &&
			!strings.EqualFold(name, "Host") && !(traced && strings.EqualFold(name, tracing.Header)) {
			b.AddField(rawName, value)
		}
	}
	b.AddField([]byte("Via"), x.via())
	if x.call != nil {
		x.addCallFields(&b, id.Value)
	} else {
		from.addTo(&b)
	}
	b.AddField([]byte(id.Name), []byte(id.Value))
	if b.Fields() > abi.MaxFields {
		return tooManyHeaders
	}
	x.encoded = b.End(nil)
	x.hold(0)
	bodyAt := len(x.encoded)
	trouble := x.readBody(bodyLimit)
	abi.SetBodyLength(x.encoded[:bodyAt], len(x.encoded)-bodyAt)
	return trouble
}

func (x *Exchange) namedByConnection() (named hop.Named) {
	const connection = "Connection"
	for _, value := range x.request.Header.PeekAll(connection) {
		named.Note(connection, string(value))
	}
	return named
}

var viaHTTP10, viaHTTP11 = []byte("1.0 forktree"), []byte("1.1 forktree")

// via is this hop's entry in Via, which tells the version that the request came in.
func (x *Exchange) via() []byte {
	if x.request.Header.IsHTTP11() {
		return viaHTTP11
	}
	return viaHTTP10
}

// passesThrough keeps clients and functions from forging the platform's headers,
// and from speaking for the connection.
func passesThrough(name string) bool {
	if hop.Is(name) {
		return false
	}
	// Servers in the manner of CGI read an underscore as a hyphen, and some any punctuation.
	at := len(ownHeaders)
	return len(name) <= at || isAlphanumeric(name[at]) || !strings.EqualFold(name[:at], ownHeaders)
}
