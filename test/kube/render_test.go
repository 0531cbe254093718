package kube

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestMonitorsCarryTheShippedAlertsAndDashboard(t *testing.T) {
	c := &cluster{TB: t}
	rendered := c.run(testenv.Tool(t, "helm"), "template", "shop", "../../deploy/chart", "--set=image=x,monitors.enabled=true", "--show-only=templates/monitors.yaml")
	type object struct {
		Kind string
		Spec map[string]any
		Data map[string]string
	}
	objects := map[string]object{}
	for in := yaml.NewDecoder(strings.NewReader(rendered)); ; {
		var o object
		err := in.Decode(&o)
		if errors.Is(err, io.EOF) {
			break
		}
		c.must(err)
		objects[o.Kind] = o
	}
	rules, err := yaml.Marshal(objects["PrometheusRule"].Spec)
	c.must(err)
	file := t.TempDir() + "/rules.yaml"
	c.must(os.WriteFile(file, rules, 0o644))
	c.run(testenv.Tool(t, "promtool"), "check", "rules", file)
	c.mustContain(string(rules), "ForktreeRequestsLost")
	dashboard, err := os.ReadFile("../../deploy/grafana.json")
	if c.must(err); objects["ConfigMap"].Data["forktree.json"] != string(dashboard) || objects["PodMonitor"].Spec == nil {
		t.Errorf("the dashboard or the monitor is missing:\n%s", rendered)
	}
}

func TestChartRefusesBadValues(t *testing.T) {
	c := &cluster{TB: t}
	for values, want := range map[string]string{"privileges=servers": "set image", "image=x,privileges=all": "none, servers or images"} {
		if _, err := c.try("", testenv.Tool(t, "helm"), "template", "../../deploy/chart", "--set="+values); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", values, err)
		}
	}
}
