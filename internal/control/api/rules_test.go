package api

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/forktree/forktree/internal/control/access"
)

func TestEveryCallHasARule(t *testing.T) {
	s := NewServer(Config{Metrics: welcome, Dashboard: welcome})
	var served []string
	for _, pattern := range slices.Concat(s.privateRoutes(maxRequestBytes).patterns, s.dashboardRoutes().patterns) {
		if !strings.HasPrefix(pattern, callPrefix) {
			served = append(served, pattern)
			continue
		}
		service, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.Trim(pattern, "/")))
		if err != nil {
			t.Fatal(err)
		}
		methods := service.(protoreflect.ServiceDescriptor).Methods()
		for i := range methods.Len() {
			served = append(served, pattern+string(methods.Get(i).Name()))
			if methods.Get(i).IsStreamingClient() {
				t.Errorf("%s takes a stream, so its handler would run before its rule is checked", methods.Get(i).FullName())
			}
		}
	}
	for _, name := range served {
		if !rules[name].role.Includes(access.Viewer) {
			t.Errorf("%s has no rule; add one to rules.go", name)
		}
	}
	for name, rule := range rules {
		if !slices.Contains(served, name) {
			t.Errorf("there is a rule for %s, which is not served", name)
		}
		if rule.role == access.Viewer && rule.change != "" {
			t.Errorf("a viewer may make the change %s", name)
		}
	}
	for _, pattern := range s.dashboardRoutes().patterns {
		if !strings.HasPrefix(pattern, http.MethodGet) || rules[pattern].role != access.Viewer {
			t.Errorf("the dashboard's cookie opens %s, which does more than look", pattern)
		}
	}
}
