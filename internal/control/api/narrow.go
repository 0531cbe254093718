package api

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// narrow takes out of an answer what the caller may not see.
func (c *call) narrow(answer any) error {
	message, ok := answer.(proto.Message)
	if !ok || !message.ProtoReflect().IsValid() || !c.caller.Limited() && c.caller.Role != access.Viewer {
		return nil
	}
	shown := proto.Clone(message) // answers may share their parts
	if !newFilter(c.caller.Grant, c.server.config.Catalog.View()).apply(shown.ProtoReflect()) {
		return errorf(connect.CodeNotFound, "none of the token's functions has that")
	}
	proto.Reset(message)
	proto.Merge(message, shown)
	return nil
}

// A filter knows what belongs to a grant's functions.
type filter struct {
	access.Grant
	snapshots map[string]bool
	secrets   []string
}

func newFilter(grant access.Grant, view *catalog.View) filter {
	f := filter{grant, map[string]bool{}, reachOf(grant, view).Secrets}
	for _, name := range grant.Functions {
		for _, publication := range view.Functions[name].History() {
			f.snapshots[publication.Snapshot.String()] = true
		}
	}
	return f
}

func (f filter) hidesFunction(name string) bool { return name != "" && !f.Covers(name) }
func (f filter) hidesSnapshot(id string) bool   { return id != "" && f.Limited() && !f.snapshots[id] }

// apply edits a message, and reports whether it may be shown at all. One that may not is dropped
// from its list, or else takes the message around it along. Any field named function counts.
func (f filter) apply(m protoreflect.Message) bool {
	if !f.applyToKind(m.Interface()) {
		return false
	}
	for field, value := range m.Range {
		switch {
		case field.Name() == "function" && field.Kind() == protoreflect.StringKind:
			if f.hidesFunction(value.String()) {
				return false
			}
		case field.IsMap() || field.Message() == nil:
		case field.IsList():
			list, kept := value.List(), 0
			for i := range list.Len() {
				if f.apply(list.Get(i).Message()) {
					list.Set(kept, list.Get(i))
					kept++
				}
			}
			list.Truncate(kept)
		case !f.apply(value.Message()):
			return false
		}
	}
	return true
}

// applyToKind is apply for what names a function in some other way.
func (f filter) applyToKind(message proto.Message) bool {
	switch m := message.(type) {
	case *apiv1.Function:
		if f.Role == access.Viewer {
			m.ManifestJson = withoutValues(m.ManifestJson)
		}
		return f.Covers(m.Name)
	case *apiv1.Event:
		if f.Limited() && m.Kind == string(event.Allotted) { // its own claim comes first, and then the others'
			m.Reason, _, _ = strings.Cut(m.Reason, "; ")
		}
		return m.Function != "" || !f.hidesSnapshot(m.Snapshot)
	case *apiv1.Image:
		if f.hidesFunction(m.Function) { // two functions may have the very same snapshot
			m.Function = ""
		}
		return !f.hidesSnapshot(m.Snapshot)
	case *apiv1.Traffic:
		return !f.hidesSnapshot(m.Snapshot)
	case *apiv1.Secret:
		m.UsedBy, m.FormerValueIn = slices.DeleteFunc(m.UsedBy, f.hidesFunction), slices.DeleteFunc(m.FormerValueIn, f.hidesFunction)
		return !f.Limited() || slices.Contains(f.secrets, m.Name)
	case *apiv1.MembersResponse:
		maps.DeleteFunc(m.Hosts, func(_, function string) bool { return f.hidesFunction(function) })
	case *apiv1.NodeStatusResponse:
		maps.DeleteFunc(m.Functions, func(name string, _ *apiv1.FunctionState) bool { return f.hidesFunction(name) })
		maps.DeleteFunc(m.RepublishFailures, func(id, _ string) bool { return f.hidesSnapshot(id) })
		m.Republishing = slices.DeleteFunc(m.Republishing, f.hidesFunction)
		for _, ids := range []*[]string{&m.Stored, &m.Unverified, &m.Cached} {
			*ids = slices.DeleteFunc(*ids, f.hidesSnapshot)
		}
		if f.hidesSnapshot(m.Caching) {
			m.Caching = ""
		}
	}
	return true
}

// withoutValues hides the parts of a manifest in which people put passwords, against advice.
func withoutValues(manifestJSON []byte) []byte {
	var fn manifest.Function
	if json.Unmarshal(manifestJSON, &fn) != nil {
		return nil
	}
	for name := range fn.Env {
		fn.Env[name] = "(hidden)"
	}
	fn.Sample, fn.Samples, fn.Build = manifest.New(fn.Name).Sample, nil, ""
	shown, _ := json.Marshal(fn) // plain data, which came from JSON
	return shown
}
