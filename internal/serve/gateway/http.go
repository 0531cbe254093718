package gateway

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/sys/hop"
	"github.com/forktree/forktree/internal/sys/panics"
	"github.com/forktree/forktree/internal/telemetry/score"
	"github.com/forktree/forktree/internal/telemetry/tracing"
)

const (
	ownHeaders      = "Forktree" // the first word of their names
	requestIDHeader = abi.RequestIDHeader
	snapshotHeader  = "Forktree-Snapshot"
	// InstanceHeader is on every answer of a function's, and on none of the platform's own.
	InstanceHeader = "Forktree-Instance"
)

// Handle serves /function/<name>/<path>, the functions' own host names, and the
// health checks.
func (g *Gateway) Handle(x *Exchange) {
	x.passage = passage{number: g.lastID.Add(1)}
	id := abi.Field{Name: requestIDHeader, Value: string(strconv.AppendUint(append(make([]byte, 0, 40), g.idPrefix...), x.passage.number, 10))}
	defer func() {
		if bug := recover(); bug != nil {
			panics.Report(nil, "the request "+id.Value, bug)
			if x.last = true; !x.answering {
				g.turnAway(x, nil, nodeFailed, id)
			}
		}
	}()
	uri, host := x.Target()
	directory := g.directory.Load()
	f, rest, ok := directory.find(x)
	x.last = x.last || g.draining.Load() && x.from == nil // an instance has no other node to turn to
	hidden := f != nil && x.from == nil && f.hides(rest)
	if x.unreadable == nil && x.from == nil && (isHealthCheck(uri) || !ok || f == nil || hidden || f.lacksWebSocket(x)) {
		defer x.account.assign(x.owner)
		x.skipArrivedBody()
		g.paceOwnAnswer(x, host)
	}
	switch {
	case x.unreadable != nil:
		g.turnAway(x, nil, x.unreadable, id)
	case isHealthCheck(uri) && x.from == nil:
		g.answerHealthCheck(x, uri, id)
	case !ok:
		g.turnAway(x, nil, notFound, id)
	case f == nil:
		g.turnAway(x, nil, unknownFunction, id)
	case hidden:
		g.turnAway(x, f, hiddenPath, id)
	case f.lacksWebSocket(x):
		g.turnAway(x, f, noWebSocket, id)
	case x.from != nil:
		f.handleCall(x, rest, host, id)
	default:
		f.handle(x, rest, host, id)
	}
}

func (f *Function) handle(x *Exchange, uri, host string, id abi.Field) {
	x.passage.rehearsed = f.mark(x, &id)
	span := f.traceClient(x, id.Value, x.passage.rehearsed)
	defer x.account.assign(x.owner)
	defer x.endStream()
	answer, trouble := f.admit(x, uri, host, id)
	if trouble = x.judgeCall(answer, trouble); trouble == nil && x.call != nil && answer.Body != nil {
		defer context.AfterFunc(x.call.Wanted, answer.Body.Close)()
	}
	if span != nil {
		span.End(outcomeOf(id.Value, answer, trouble, x.passage.took))
	}
	if trouble == nil {
		trouble = f.passOn(x, uri, id, answer)
	}
	if trouble == nil {
		return
	}
	if ofBody := x.endUpload(); ofBody != nil && trouble.mayHaveRun {
		trouble = ofBody.afterRunning()
	}
	x.endStream()
	if f.answerForRoom(x, trouble, id) {
		return
	}
	switch trouble {
	case rateLimited, tooManyStreams, sharedPass:
		f.rateLimited.Add(1)
	case overShare:
		f.overShare.Add(1)
		fallthrough
	case overloaded, hungUp:
		f.refused.Add(1)
		f.noteLoss(x, score.Refused, trouble)
	default:
		f.failed.Add(1)
		f.noteLoss(x, score.Failed, trouble)
		f.countsOf(answer.Snapshot).countStatus(trouble.status)
	}
	if trouble == overloaded && f.noSnapshot.Load() {
		trouble = noSnapshot
	}
	f.gateway.logProblem(x, f, answer, trouble)
	if trouble == overloaded {
		trouble.writeWithRetry(x, id, f.retryAfter())
		return
	}
	trouble.write(x, id)
}

// passOn sends a function's answer, or else returns why not.
func (f *Function) passOn(x *Exchange, uri string, id abi.Field, answer dispatch.Answer) *problem {
	relayed := false
	defer func() {
		if answer.Body != nil && !relayed {
			answer.Body.Close()
		}
	}()
	own := []abi.Field{id, {Name: InstanceHeader, Value: answer.Instance}, {Name: snapshotHeader, Value: answer.Snapshot}}
	head, err := abi.ParseHead(answer.Response)
	if err != nil || !x.fits(head, answer.Body) {
		return badResponse
	}
	if answer.Body != nil && x.hidesAborts(head) {
		whole, trouble := f.awaitWhole(x, head, answer)
		if trouble != nil {
			return trouble
		}
		return f.passOn(x, uri, id, whole)
	}
	x.noteFailedCall(head.Status, "", "")
	f.bind(x, &head, answer)
	x.welcome(head)
	if answer.Body != nil {
		relayed = true
		return f.relay(x, uri, head, answer, own)
	}
	if int64(len(head.Body)) > allowedBytes(f.spec.Load(), head) {
		return badResponse
	}
	x.endStream()
	if !f.holdAnswer(x, uri, answer.Response) {
		return answerDropped
	}
	defer x.account.budget.releaseAnswer(answer.Response)
	f.noteAnswer(x, answer, head.Status)
	x.answerWithTrailer(head, answer.Trailer, own)
	return nil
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
// body, or of its first part if it streams, and nothing scarce is held before then.
func (f *Function) admit(x *Exchange, uri, host string, id abi.Field) (dispatch.Answer, *problem) {
	g, spec := f.gateway, f.spec.Load()
	if f.refusesAtTheDoor(x, spec) {
		return dispatch.Answer{}, overloaded
	}
	from, client := g.identify(x, host)
	if trouble := f.admitRehearsal(x, &from, id.Value); trouble != nil {
		return dispatch.Answer{}, trouble
	}
	if x.call == nil {
		x.account.budget.noteCaller(x.account.budget.shareOf(client))
	}
	if trouble := f.meet(x, uri, from, client, spec); trouble != nil {
		return dispatch.Answer{}, trouble
	}
	trouble := x.encode(uri, host, from, id, spec)
	budget := spec.Deadline
	if trouble == nil && x.call != nil {
		budget, trouble = admitCall(x.call, budget)
	} else if trouble == nil && !f.withinRateLimit(x.encoded, spec.RateLimit) {
		x.endStream()
		f.pause(x.hangUp.ctx, client)
		return dispatch.Answer{}, rateLimited
	}
	if trouble == nil && !(x.hold(0) && f.expectsRoom(x, uri)) {
		trouble = x.refusal()
	}
	if trouble == nil && !f.expectsStreamRoom(x, uri) { // no demand, since more instances would not help
		x.endStream()
		f.pause(x.hangUp.ctx, client)
		return dispatch.Answer{}, tooManyStreams
	}
	if trouble == nil || trouble == overloaded { // a refusal is demand too
		f.count(&f.entered)
	}
	if trouble != nil {
		return dispatch.Answer{}, trouble
	}
	if x.upload == nil || x.upload.switched { // any other does so once it has been read
		x.hangUp.beginRequest(x.in)
	}
	ctx, endCall := x.callContext(x.hangUp.ctx, spec.Priority)
	defer endCall()
	began := time.Now()
	request := x.outgoing()
	request.Bond = f.bondOf(x, spec)
	answer, trouble := f.placeOrHold(ctx, x, request, began.Add(budget), spec.Idempotent && x.upload == nil)
	took := time.Since(began)
	x.passage.took = took
	f.requestTime.Add(int64(took))
	f.latencies.record(took, spec.Deadline, trouble == nil)
	f.countsOf(answer.Snapshot).countTime(took, spec.Deadline, trouble == nil)
	return answer, trouble
}

// encode reads the body, and leaves the request in x.encoded.
func (x *Exchange) encode(uri, host string, from sender, id abi.Field, spec *manifest.Function) *problem {
	b := abi.BeginRequest(x.encoded[:0], string(x.request.Header.Method()), uri, host)
	traced := x.traceparent != "" || x.ownTraceparent
	if traced {
		if parent := cmp.Or(x.traceparent, string(x.request.Header.Peek(tracing.Header))); parent != "" {
			b.AddField([]byte(tracing.Header), []byte(parent))
		}
	}
	named := x.namedByConnection()
	add := func(rawName, value []byte) {
		if name := string(rawName); passesThrough(name) && !named.Has(name) && (x.call != nil || from.maySend(rawName)) &&
			!strings.EqualFold(name, "Host") && !(traced && strings.EqualFold(name, tracing.Header)) {
			b.AddField(rawName, value)
		}
	}
	switch {
	case x.h2 != nil:
		x.h2.eachField(add)
	case x.memory != nil:
		x.memory.eachField(add)
	default:
		for name, value := range x.request.Header.AllInOrder() {
			add(name, value)
		}
	}
	b.AddField([]byte("Via"), x.via())
	if names := x.trailerNames(from); len(names) > 0 {
		b.AddField([]byte("Trailer"), []byte(strings.Join(names, ", ")))
	}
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
	trouble := x.receiveBody(spec, from)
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

var viaHTTP10, viaHTTP11, viaHTTP2 = []byte("1.0 forktree"), []byte("1.1 forktree"), []byte("2 forktree")

// via is this hop's entry in Via, which tells the version that the request came in.
func (x *Exchange) via() []byte {
	if x.h2 != nil {
		return viaHTTP2
	}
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
