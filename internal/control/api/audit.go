package api

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/audit"
	"github.com/forktree/forktree/internal/control/catalog"
)

const (
	// auditPath, on the peer port, gives and takes the entries that wait for etcd.
	auditPath = "/audit"
	// auditCopies is how many other nodes are offered such an entry, each for sharePatience.
	auditCopies, sharePatience = 3, time.Second
	// A call waits entryPatience for all copies of its entry, and firstCopyPatience for any.
	entryPatience, firstCopyPatience = 2 * time.Second, 10 * time.Second
)

// KeepAuditLog stores entries until ctx ends.
func (s *Server) KeepAuditLog(ctx context.Context) { s.audit.Run(ctx) }

func (s *Server) newEntry(r *http.Request, who caller, rule rule) audit.Entry {
	now := s.config.Clock.Now().UTC()
	from, _, _ := net.SplitHostPort(r.RemoteAddr) // which net/http has written
	return audit.Entry{
		ID: audit.NewID(now), Pool: audit.Changes, Time: now, Token: who.name, From: from, Node: s.config.Name, Action: rule.change,
	}
}

// record adds an entry, and does not wait for it to be safe.
func (s *Server) record(e audit.Entry, outcome audit.Outcome, reason string) (audit.Receipt, error) {
	e.Outcome, e.Reason = outcome, reason
	receipt, err := s.audit.Add(e)
	if err != nil {
		slog.Warn("an entry is missing from the audit log", "err", err, "token", e.Token, "action", e.Action, "outcome", outcome,
			"subject", fmt.Sprintf("%.64s %.512s", e.Function, e.Details))
	}
	return receipt, err
}

func awaitCopies(receipt audit.Receipt, recorded time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), recorded.Add(entryPatience))
	defer cancel()
	receipt.Settle(ctx)
}

func (c *call) recordRefusal(why error) {
	if c.rule.change != "" {
		c.entry.Pool = audit.Refusals
		if receipt, err := c.server.record(c.entry, audit.Refused, why.Error()); err == nil { // it is refused either way
			awaitCopies(receipt, time.Now())
		}
	}
}

// recordBeginning holds up only a change that has no transaction to carry its entry. Only the cluster's
// own token may go on though nothing keeps its entry, so that an outage can be mended.
func (c *call) recordBeginning(ctx context.Context) error {
	if c.rule.change == "" || c.rule.onlyRefusals {
		return nil
	}
	began, owner := time.Now(), c.caller.Role == access.Owner
	receipt, err := c.server.record(c.entry, audit.Begun, "")
	recorded := err == nil
	if recorded {
		c.awaitEntry = func() { awaitCopies(receipt, began) }
	}
	if recorded && c.rule.entryFirst {
		patience := firstCopyPatience
		if owner {
			patience = entryPatience
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		err = receipt.Kept(ctx)
	}
	if err == nil || owner {
		return nil
	}
	err = errorf(connect.CodeResourceExhausted, "nothing was changed, because %w; see `forktree status`, or use the cluster's own token", err)
	if recorded {
		c.end(nil, err)
	}
	return err
}

// end records a call's outcome. Of an error it takes only the code, since the text may quote a function's output.
func (c *call) end(answer any, err error) {
	if c.awaitEntry == nil {
		return
	}
	outcome, reason := audit.Done, ""
	switch answer := answer.(type) {
	case *apiv1.DeployResponse:
		reason = fmt.Sprintf("revision %d", answer.GetPublished().GetRevision())
	case *apiv1.ScaleResponse:
		reason = fmt.Sprintf("%d ready", answer.GetScaleOut().GetReady())
		if answer.GetScaleOut().GetOutcome() == catalog.OutcomeFailed {
			outcome = audit.Failed
		}
	}
	if err != nil {
		outcome, reason = audit.Failed, connect.CodeOf(err).String()
	}
	_, _ = c.server.record(c.entry, outcome, reason) // the entry of its beginning stands for it meanwhile
	c.awaitEntry()
}

// auditedText names the only fields whose text is recorded. Bytes never are.
var auditedText = []protoreflect.Name{"name", "id", "mode", "nodes", "role", "functions", "secrets", "hosts", "calls"}

// unaudited names the fields that the client fills in for itself.
var unaudited = []protoreflect.Name{"order", "within", "started"}

// detailsOf words a request's numbers, switches, times and names.
func detailsOf(request any) string {
	message, ok := request.(proto.Message)
	if !ok {
		return ""
	}
	var words []string
	if scale, ok := request.(*apiv1.ScaleRequest); ok && scale.Instances == 0 && len(scale.Nodes) == 0 {
		words = []string{"instances=0"} // which a message does not have
	}
	m, fields := message.ProtoReflect(), message.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); m.Has(field) && !slices.Contains(unaudited, field.Name()) {
			words = append(words, detailOf(field, m.Get(field)))
		}
	}
	return strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == "" }), " ")
}

func detailOf(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	if field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.StringKind && !slices.Contains(auditedText, field.Name()) {
		return ""
	}
	var items []string
	switch {
	case field.IsMap() && field.MapValue().Kind() == protoreflect.Int32Kind:
		for key, item := range value.Map().Range {
			items = append(items, key.String()+":"+item.String())
		}
		slices.Sort(items)
	case field.IsList() && field.Message() == nil:
		for i := range value.List().Len() {
			items = append(items, value.List().Get(i).String())
		}
	case field.Message() == nil:
		items = []string{value.String()}
	case !field.IsList() && !field.IsMap():
		switch inner := value.Message().Interface().(type) {
		case *durationpb.Duration:
			items = []string{inner.AsDuration().Round(time.Millisecond).String()}
		case *timestamppb.Timestamp:
			items = []string{inner.AsTime().Format(time.RFC3339)}
		case *apiv1.Window, *apiv1.Grant:
			return detailsOf(inner)
		}
	}
	if len(items) == 0 {
		return ""
	}
	return string(field.Name()) + "=" + strings.Join(items, ",")
}

// Audit implements AccessService.
func (s *Server) Audit(ctx context.Context, request *apiv1.AuditRequest) (*apiv1.AuditResponse, error) {
	// The nodes are asked first, since entries move from them to etcd.
	members := s.config.Catalog.View().Members
	waiting, unreachable := askEach(ctx, members, func(_ context.Context, node string) (entries []audit.Entry, _ error) {
		if node == s.config.Name {
			return s.audit.Waiting(), nil
		}
		err := s.config.Peers.getJSON(node, auditPath, nodePatience, &entries)
		return entries, err
	})
	response := &apiv1.AuditResponse{Unreachable: unreachable, CatalogError: s.catchUp(ctx)}
	entries := slices.Concat(waiting...)
	if response.CatalogError == "" {
		ctx, cancel := context.WithTimeout(ctx, writePatience)
		defer cancel()
		stored, err := s.config.Catalog.AuditEntries(ctx)
		if err != nil {
			response.CatalogError = err.Error()
		}
		entries = append(entries, stored...)
	}
	who, now := callerOf(ctx), s.config.Clock.Now()
	entries = slices.DeleteFunc(audit.Merge(entries), func(e audit.Entry) bool {
		return !who.Covers(e.Function) || request.Function != "" && e.Function != request.Function ||
			request.Token != "" && e.Token != request.Token || request.Within != nil && now.Sub(e.Time) > request.Within.AsDuration()
	})
	if request.Last > 0 {
		entries = entries[max(0, len(entries)-int(request.Last)):]
	}
	for _, e := range entries {
		response.Entries = append(response.Entries, &apiv1.AuditEntry{
			Id: e.ID, Time: timestamppb.New(e.Time), Token: e.Token, From: e.From, Node: e.Node,
			Action: e.Action, Function: e.Function, Details: e.Details, Outcome: string(e.Outcome), Reason: e.Reason,
		})
	}
	return response, nil
}

func (s *Server) shareEntries(ctx context.Context, entries []audit.Entry) bool {
	others := s.config.Catalog.View().Keepers(s.config.Name, s.config.Site, auditCopies)
	body, _ := json.Marshal(entries) // plain data
	ctx, cancel := context.WithTimeout(ctx, sharePatience)
	defer cancel()
	kept, _ := askEach(ctx, others, func(ctx context.Context, node string) (bool, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, peerURL(node)+auditPath, bytes.NewReader(body))
		if err != nil {
			return false, err
		}
		response, err := s.config.Peers.http.Do(request)
		if err != nil {
			return false, err
		}
		return response.StatusCode == http.StatusOK, response.Body.Close()
	})
	return slices.Contains(kept, true)
}

func (s *Server) adoptEntries(w http.ResponseWriter, r *http.Request) {
	var entries []audit.Entry
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxAnswerBytes)).Decode(&entries)
	if err == nil {
		err = s.audit.Adopt(r.Context(), entries)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}
