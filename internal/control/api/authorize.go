package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/audit"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/outbound"
)

// A call is one request to the control port, from a caller with a valid token.
type call struct {
	server *Server
	caller caller
	rule   rule
	entry  audit.Entry
	// awaitEntry is nil unless the call has begun in the audit log.
	awaitEntry func()
	changing   bool // it is a change, and has been let through
}

type callKey struct{}

// serveByRule leaves a call to the authorizer, which sees its message.
func (s *Server) serveByRule(w http.ResponseWriter, r *http.Request, rule rule, handler http.Handler) {
	who := callerOf(r.Context())
	c := &call{server: s, caller: who, rule: rule}
	ctx := context.WithValue(r.Context(), callKey{}, c)
	if rule.change != "" {
		c.entry = s.newEntry(r, who, rule)
		ctx = audit.NewContext(ctx, &c.entry)
	}
	if !isCall(r) {
		if err := c.begin(ctx, routeRequest(cmp.Or(r.PathValue("function"), r.URL.Query().Get("function")))); err != nil {
			refuse(w, r, err)
			return
		}
		defer c.end(nil, nil)
	}
	handler.ServeHTTP(w, r.WithContext(ctx))
}

// A routeRequest is the function that a plain route's request names.
type routeRequest string

func (r routeRequest) GetFunction() string { return string(r) }

// begin returns why the call may not go on.
func (c *call) begin(ctx context.Context, request any) error {
	if c.rule.change != "" {
		c.entry.Function, c.entry.Details = functionOf(request), detailsOf(request)
	}
	if err := c.rule.check(c.caller.Grant, c.server.config.Catalog.View(), request); err != nil {
		c.recordRefusal(err)
		return connect.NewError(connect.CodePermissionDenied, err)
	}
	if stop, ok := request.(*apiv1.StopRequest); ok && stop.Started == nil { // the first of two calls, which changes nothing
		return nil
	}
	err := c.recordBeginning(ctx)
	c.changing = err == nil && c.rule.change != "" && !c.rule.onlyRefusals
	return err
}

// functionOf returns the function that a request names, if any.
func functionOf(request any) string {
	switch request := request.(type) {
	case interface{ GetFunction() string }:
		return request.GetFunction()
	case *apiv1.DeployRequest:
		return manifestOf(request).Name
	case *apiv1.AddWindowRequest:
		return request.GetWindow().GetFunction()
	case *apiv1.TailRequest:
		return request.GetFilter().GetFunction()
	}
	return ""
}

// manifestOf reads a manifest just as Deploy does, which refuses a bad one.
func manifestOf(request *apiv1.DeployRequest) (fn manifest.Function) {
	_ = json.Unmarshal(request.ManifestJson, &fn)
	return fn
}

// check says why the rule refuses the request.
func (r rule) check(grant access.Grant, view *catalog.View, request any) error {
	if err := grant.CheckRole(r.role); err != nil || !grant.Limited() {
		return err
	}
	function := functionOf(request)
	switch {
	case r.scope == wholeCluster:
		return grant.Check(r.role, "")
	case r.scope == oneSecret:
		return checkOwnSecret(grant, view, request.(interface{ GetName() string }).GetName())
	case r.scope == ownFunctions && function == "":
		return nil
	}
	if err := grant.Check(r.role, function); err != nil {
		return err
	}
	return checkReach(grant, view, request)
}

// checkReach keeps a limited token from getting at other functions through its own.
func checkReach(grant access.Grant, view *catalog.View, request any) error {
	switch request := request.(type) {
	case *apiv1.SetRequest:
		reach := reachOf(grant, view)
		reach.Priority = max(reach.Priority, view.Functions[request.Function].Spec.Priority) // it may lower one that was set
		return reach.CheckPriority(int(request.GetPriority()))
	case *apiv1.DeployRequest:
		fn := manifestOf(request)
		return cmp.Or(reachOf(grant, view).CheckManifest(fn), checkSharedLimits(grant, view, fn), checkMetadata(grant, view, fn))
	}
	return nil
}

func reachOf(grant access.Grant, view *catalog.View) access.Reach {
	kept := keptManifests(view, grant.Functions)
	for i := range kept { // a revision's own may have come from `forktree set`
		kept[i].Priority = 0
	}
	for _, name := range grant.Functions {
		fn := view.Functions[name]
		kept = append(kept, fn.Spec.With(fn.Declared))
	}
	return grant.Reach(kept)
}

func keptManifests(view *catalog.View, functions []string) (kept []manifest.Function) {
	for _, name := range functions {
		if fn, deployed := view.Functions[name]; deployed {
			kept = append(kept, fn.Spec)
			for _, revision := range fn.Revisions() {
				kept = append(kept, revision.Spec)
			}
		}
	}
	return kept
}

func checkOwnSecret(grant access.Grant, view *catalog.View, name string) error {
	shared := slices.ContainsFunc(view.UsersOf(name), func(function string) bool { return !grant.Covers(function) })
	if shared || !slices.Contains(reachOf(grant, view).Secrets, name) {
		return errors.New("a token that is limited to functions may change only the secrets that are theirs alone")
	}
	return nil
}

// checkMetadata keeps a limited token from the credentials that a cloud gives to a node's machine.
func checkMetadata(grant access.Grant, view *catalog.View, fn manifest.Function) error {
	for _, entry := range fn.AllowHosts {
		hadIt := func(before manifest.Function) bool { return slices.Contains(before.AllowHosts, entry) }
		if outbound.OpensMetadata(entry) && !slices.ContainsFunc(keptManifests(view, grant.Functions), hadIt) {
			return fmt.Errorf("%.256q in allow_hosts may lead to a machine's own credentials; name the hosts in full, "+
				"or deploy this once with a token that is not limited to functions", entry)
		}
	}
	return nil
}

// checkSharedLimits refuses to lower a limit on a host's connections for other functions, since the lowest holds for all.
func checkSharedLimits(grant access.Grant, view *catalog.View, fn manifest.Function) error {
	own := keptManifests(view, grant.Functions)
	others := keptManifests(view, slices.DeleteFunc(slices.Collect(maps.Keys(view.Functions)), grant.Covers))
	for host, limit := range fn.ConnectionLimits {
		hadIt := func(before manifest.Function) bool {
			former, set := before.ConnectionLimits[host]
			return set && former <= limit
		}
		isLowered := func(other manifest.Function) bool {
			for theirHost, theirLimit := range other.ConnectionLimits {
				if theirLimit > limit && outbound.Overlap(host, theirHost) {
					return true
				}
			}
			return false
		}
		if !slices.ContainsFunc(own, hadIt) && slices.ContainsFunc(others, isLowered) {
			return fmt.Errorf("other functions share the connections to %s, so lowering their limit needs a token "+
				"that is not limited to functions", host)
		}
	}
	return nil
}

// The authorizer applies a call's rule to its messages. It passes over the peer port, where only nodes call.
type authorizer struct{}

func (authorizer) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		c, ok := ctx.Value(callKey{}).(*call)
		if !ok {
			return next(ctx, request)
		}
		if err := c.begin(ctx, request.Any()); err != nil {
			return nil, err
		}
		response, err := next(ctx, request)
		if err != nil {
			err = c.whyEnded(ctx, err)
			c.end(nil, err)
			return nil, c.caller.narrowError(err)
		}
		c.end(response.Any(), nil)
		return response, c.narrow(response.Any())
	}
}

func (authorizer) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (authorizer) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		c, ok := ctx.Value(callKey{}).(*call)
		if !ok {
			return next(ctx, conn)
		}
		stream := &authorizedStream{StreamingHandlerConn: conn, ctx: ctx, call: c}
		err := c.whyEnded(ctx, next(ctx, stream))
		c.end(stream.last, err)
		return c.caller.narrowError(err)
	}
}

// owner is how an error names the function that stands in a call's way.
var owner = regexp.MustCompile(`belongs to the function ([\w-]+)`)

func (who caller) narrowError(err error) error {
	if err == nil || !owner.MatchString(err.Error()) {
		return err
	}
	text := owner.ReplaceAllStringFunc(plainError(err).Error(), func(words string) string {
		if who.Covers(owner.FindStringSubmatch(words)[1]) {
			return words
		}
		return "belongs to another function"
	})
	return errorf(connect.CodeOf(err), "%s", text)
}

// whyEnded prefers the guard's reason for ending a call to what the call made of that. A change that had begun
// was not refused, though, and only its own error says how far it came.
func (c *call) whyEnded(ctx context.Context, err error) error {
	cause, ended := errors.AsType[*connect.Error](context.Cause(ctx))
	if !ended || err == nil {
		return err
	}
	if !c.changing {
		return cause
	}
	own := err.Error()
	if coded, ok := errors.AsType[*connect.Error](err); ok && coded.Error() == own {
		own = coded.Message()
	}
	return errorf(connect.CodeFailedPrecondition, "%s; the command had begun, and may have taken effect, but was ended early: %s", own, cause.Message())
}

// An authorizedStream is for calls with one request, which is read before their handler runs.
type authorizedStream struct {
	connect.StreamingHandlerConn
	ctx      context.Context
	call     *call
	received bool
	last     any // that was sent
}

func (s *authorizedStream) Receive(message any) error {
	err := s.StreamingHandlerConn.Receive(message)
	// A request that is too large for its caller's role is refused for the role.
	if s.received || err != nil && s.call.caller.Role.Includes(s.call.rule.role) {
		return err
	}
	s.received = true
	return s.call.begin(s.ctx, message)
}

func (s *authorizedStream) Send(message any) error {
	if err := s.call.narrow(message); err != nil {
		return err
	}
	s.last = message
	return s.StreamingHandlerConn.Send(message)
}
