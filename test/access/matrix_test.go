package access

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// An expectation says who may make a call. It is written apart from the rules, so that a slip in either shows.
type expectation struct {
	role    string // the lowest that may
	limited bool   // a token that is limited to functions may, for its own
	// request is JSON in which FN stands for a function. None changes a cluster that has no function.
	request string
}

const ofFunction = `{"function":"FN"}`

// expected has every call, and every plain route with an example of its path.
var expected = map[string]expectation{
	"FleetService.Begin":           {"viewer", true, `{}`},
	"FleetService.GetScaleOut":     {"viewer", true, `{"id":"some-id"}`},
	"FleetService.Tree":            {"viewer", true, ofFunction},
	"FleetService.Explain":         {"viewer", true, ofFunction},
	"FleetService.Functions":       {"viewer", true, `{}`},
	"FleetService.Members":         {"viewer", true, `{}`},
	"FleetService.Status":          {"viewer", true, `{}`},
	"FleetService.Dashboard":       {"viewer", true, `{}`},
	"FleetService.Deploy":          {"deployer", true, `{"manifest_json":"MANIFEST"}`},
	"FleetService.OrderScale":      {"deployer", true, ofFunction},
	"FleetService.Scale":           {"deployer", true, ofFunction},
	"FleetService.RemoveNode":      {"admin", false, `{"name":"absent"}`},
	"NodeService.NodeStatus":       {"viewer", true, ofFunction},
	"NodeService.Events":           {"viewer", true, ofFunction},
	"NodeService.Fit":              {"admin", false, `{}`},
	"ReleaseService.Revisions":     {"viewer", true, ofFunction},
	"ReleaseService.Windows":       {"viewer", true, ofFunction},
	"ReleaseService.SetTraffic":    {"deployer", true, ofFunction},
	"ReleaseService.Set":           {"deployer", true, ofFunction},
	"ReleaseService.Refresh":       {"deployer", true, ofFunction},
	"ReleaseService.AddWindow":     {"deployer", true, `{"window":` + ofFunction + `}`},
	"ReleaseService.RemoveWindow":  {"deployer", true, ofFunction},
	"AuthorService.Tail":           {"viewer", true, `{"filter":{"function":"FN","events":true},"last":1000}`},
	"AuthorService.Secrets":        {"viewer", true, `{}`},
	"AuthorService.DeleteFunction": {"admin", true, ofFunction},
	"AuthorService.SetSecret":      {"admin", true, `{"name":"FN-key"}`},
	"AuthorService.DeleteSecret":   {"admin", true, `{"name":"FN-key"}`},
	"OperatorService.Drain":        {"admin", false, `{"name":"absent"}`},
	"OperatorService.Resume":       {"admin", false, `{"name":"absent"}`},
	"OperatorService.Stop":         {"admin", false, `{"name":"absent"}`},
	"AccessService.CreateToken":    {"admin", false, `{}`},
	"AccessService.RevokeToken":    {"admin", false, `{"name":"absent"}`},
	"AccessService.Tokens":         {"admin", false, `{}`},
	"AccessService.Audit":          {"admin", true, ofFunction},

	"BackupService.Backup":  {"admin", false, `{}`},
	"BackupService.Restore": {"owner", false, `{}`},
	"POST /archives":        {"owner", false, "text"},

	"RehearsalService.BeginRehearsal": {"deployer", true, ofFunction},
	"RehearsalService.WatchRehearsal": {"deployer", true, ofFunction},
	"RehearsalPeerService.Generate":   {"node", false, `{}`},
	"RehearsalPeerService.Read":       {"node", false, `{}`},

	"ReportService.Report":        {"viewer", true, `{"function":"FN","since":{"ago":"60s"}}`},
	"ReportService.FindRequest":   {"viewer", true, `{"id":"5c0ffee15bad5eed-1"}`},
	"ReportPeerService.Summarize": {"node", false, `{}`},
	"ReportPeerService.Recall":    {"node", false, `{}`},
	"ReportPeerService.LookUp":    {"node", false, `{}`},

	"FollowService.NodeTail":    {"node", false, `{}`},
	"FollowService.CatchUp":     {"node", false, `{}`},
	"StoreService.Store":        {"node", false, `{}`},
	"StoreService.HasCopy":      {"node", false, `{}`},
	"StoreService.Inventory":    {"node", false, `{}`},
	"StoreService.ReplicaReads": {"node", false, `{}`},
	"StoreService.TryHere":      {"node", false, `{}`},
	"GET /audit":                {"node", false, ""},
	"POST /audit":               {"node", false, "[]"},

	"GET /":                              {"viewer", true, ""},
	"GET /dashboard/":                    {"viewer", true, ""},
	"GET /dashboard/status?function=FN":  {"viewer", true, ""},
	"GET /dashboard/history?function=FN": {"viewer", true, ""},
	"GET /dashboard/causes?function=FN":  {"viewer", true, ""},
	"GET /dashboard/story?function=FN":   {"viewer", true, ""},
	"GET /metrics":                       {"viewer", false, ""},
	"GET /metrics/instances":             {"viewer", false, ""},
	"GET /direct/FN/1/":                  {"deployer", true, ""},
	"POST /uploads":                      {"deployer", true, "code"},
	"POST /invoke/FN":                    {"deployer", true, "GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"},
	"GET /debug/pprof/goroutine":         {"owner", false, ""},
	"GET /debug/pprof/profile?seconds=1": {"owner", false, ""},
	"GET /debug/pprof/symbol":            {"owner", false, ""},
	"GET /debug/pprof/trace?seconds=0.1": {"owner", false, ""},
}

// calls returns every call of the API, by its name in expected.
func calls() map[string]protoreflect.MethodDescriptor {
	all := map[string]protoreflect.MethodDescriptor{}
	protoregistry.GlobalFiles.RangeFilesByPackage("forktree.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			methods := file.Services().Get(i).Methods()
			for j := range methods.Len() {
				all[strings.TrimPrefix(string(methods.Get(j).FullName()), "forktree.v1.")] = methods.Get(j)
			}
		}
		return true
	})
	return all
}

// ask sends the expected request of a call or route, for a function.
func (u user) ask(name, function string) (status int, answer string) {
	fill := strings.NewReplacer("FN", function, "MANIFEST", base64.StdEncoding.EncodeToString(fmt.Appendf(nil, `{"name":%q}`, function)))
	body := fill.Replace(expected[name].request)
	if method, path, plain := strings.Cut(name, " "); plain {
		return u.send(nil, method, fill.Replace(path), "text/plain", body)
	}
	return u.call(name, body)
}

func (u user) call(name, request string) (status int, answer string) {
	path := "/forktree.v1." + strings.Replace(name, ".", "/", 1)
	if calls()[name].IsStreamingServer() {
		envelope := binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request)))
		return u.send(nil, http.MethodPost, path, "application/connect+json", string(envelope)+request)
	}
	return u.send(nil, http.MethodPost, path, "application/json", request)
}

func verdict(status int, answer string) string {
	switch {
	case status == 0:
		return answer
	case status == http.StatusUnauthorized || strings.Contains(answer, `"code":"unauthenticated"`):
		return "unknown"
	case status == http.StatusForbidden || strings.Contains(answer, `"code":"permission_denied"`):
		return "refused"
	case answer == "404 page not found\n":
		return "not served"
	}
	return "allowed"
}

func TestEveryCallAgainstEveryToken(t *testing.T) {
	t.Parallel()
	for name := range calls() {
		if _, ok := expected[name]; !ok {
			t.Fatalf("%s is not in the table of who may make which call", name)
		}
	}
	root := owner(t, clustertest.Start(t, local.Config{Sites: []int{1}}))
	type holder struct {
		user
		role    string // none if the token is not valid
		limited bool
	}
	holders := map[string]holder{
		"the cluster's": {root, "owner", false},
		"no":            {user: user{t, root.node, ""}},
		"a made-up":     {user: user{t, root.node, "ftapi-" + strings.Repeat("a", 64)}},
		"a revoked":     {user: root.invite("revoked", "--role=admin")},
		"an expired":    {user: root.invite("expired", "--role=admin", "--expires=1ns")},
	}
	root.run("token", "revoke", "revoked")
	roles := []string{"viewer", "deployer", "admin", "owner"}
	for _, role := range roles[:3] {
		limits := []string{"limited-" + role, "--role", role, "--function=mine"}
		if role != "viewer" {
			limits = append(limits, "--secret=mine-key")
		}
		holders["any "+role+"'s"] = holder{root.invite(role, "--role", role), role, false}
		holders["a limited "+role+"'s"] = holder{root.invite(limits...), role, true}
	}

	var asking sync.WaitGroup
	defer asking.Wait()
	for name, e := range expected {
		functions := []string{"mine"}
		if strings.Contains(name+e.request, "FN") || strings.Contains(e.request, "MANIFEST") {
			functions = append(functions, "theirs")
		}
		for _, function := range functions {
			asking.Go(func() {
				for kind, h := range holders {
					want := "allowed"
					switch {
					case h.role == "":
						want = "unknown"
					case e.role == "node":
						want = "not served"
					case slices.Index(roles, h.role) < slices.Index(roles, e.role), h.limited && (!e.limited || function == "theirs"):
						want = "refused"
					}
					if status, answer := h.ask(name, function); verdict(status, answer) != want {
						t.Errorf("%s for %s, with %s token: %d %.200q; want it %s", name, function, kind, status, answer, want)
					}
				}
			})
		}
	}
}
