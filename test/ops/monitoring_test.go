package ops

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func readDeployFile(t *testing.T, name string) string {
	text, err := os.ReadFile(deployFile(t, name))
	must(t, err)
	return string(text)
}

func TestPromtoolAcceptsTheMetrics(t *testing.T) {
	t.Parallel()
	needTool(t, "promtool", "prometheus")
	certificate, open := filepath.Join(t.TempDir(), "gateway"), freeAddrs(t, 1)[0]
	trusted := writeCertificate(t, certificate, "localhost")
	cluster := startEcho(t, local.Config{
		Sites: []int{2}, Args: []string{"--log-format=json", "--gateway-cert", certificate + ".crt", "--gateway-key", certificate + ".key"},
		Customize: func(node *local.NodeSpec) {
			if node.Name == "s0-n0" {
				node.Args = append(node.Args, "--metrics-listen", open)
			}
		},
	}, "s0-n0")
	node := cluster.Nodes[0]
	for _, path := range []string{"a", "b", "panic"} {
		fetch(t, clientOf(node, trusted), "https://localhost/function/echo/"+path)
	}

	if status, _ := fetch(t, http.DefaultClient, node.ControlURL()+"/metrics"); status != http.StatusUnauthorized {
		t.Errorf("the control port gives %d without a token", status)
	}
	_, guarded := fetch(t, http.DefaultClient, node.ControlURL()+"/metrics", "Authorization", "Bearer "+cluster.APIToken())
	_, scraped := fetch(t, http.DefaultClient, "http://"+open+"/metrics")
	for _, text := range []string{guarded, scraped} {
		check := exec.Command("promtool", "check", "metrics")
		check.Stdin = strings.NewReader(text)
		run(t, check)
		mustContain(t, text,
			`forktree_requests_total{function="echo",node="s0-n0",outcome="answered",site="s0"} 2`,
			`forktree_requests_total{function="echo",node="s0-n0",outcome="failed",site="s0"} 1`,
			`forktree_request_duration_seconds_count{function="echo",node="s0-n0",site="s0"} 3`,
			`forktree_stored_copy{function="echo",node="s0-n0",site="s0"} 1`,
			`forktree_catalog_up{node="s0-n0",site="s0"} 1`)
	}
	if strings.Contains(scraped, "s0-n0-") || strings.Contains(scraped, "s0-n1") {
		t.Error("a label names an instance or another node")
	}
	for _, name := range regexp.MustCompile(`forktree_[a-z_]+`).FindAllString(readDeployFile(t, "alerts.yaml")+readDeployFile(t, "grafana.json"), -1) {
		if !strings.Contains(scraped, "\n"+name+"{") {
			t.Errorf("the rules or the dashboard use %s, which no node has", name)
		}
	}
	for line := range strings.Lines(node.LogTail(1000)) {
		var record struct{ Time, Level, Msg, Node string }
		if json.Unmarshal([]byte(line), &record) != nil || record.Node != node.Name || record.Level == "" {
			t.Errorf("the log has the line %q", line)
		}
	}
}

func TestPromtoolAcceptsTheRulesAndTheDashboardsQueries(t *testing.T) {
	t.Parallel()
	needTool(t, "promtool", "prometheus")
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must(t, json.Unmarshal([]byte(readDeployFile(t, "grafana.json")), &dashboard))
	var rules []any
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules = append(rules, map[string]string{"record": "panel", "expr": strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")})
		}
	}
	asRules, err := json.Marshal(map[string]any{"groups": []any{map[string]any{"name": "panels", "rules": rules}}})
	must(t, err)
	queries := filepath.Join(t.TempDir(), "queries.yaml")
	must(t, os.WriteFile(queries, asRules, 0o600))

	run(t, exec.Command("promtool", "check", "rules", "--lint=none", queries))
	run(t, exec.Command("promtool", "check", "rules", "--lint-fatal", deployFile(t, "alerts.yaml")))
	run(t, exec.Command("promtool", "test", "rules", deployFile(t, "alerts_test.yaml")))
}

func TestSystemdAcceptsTheUnit(t *testing.T) {
	t.Parallel()
	needTool(t, "systemd-analyze", "systemd")
	text := readDeployFile(t, "forktree.service")
	unit := filepath.Join(t.TempDir(), "forktree.service")
	must(t, os.WriteFile(unit, []byte(strings.ReplaceAll(text, "/usr/local/bin/forktree", clustertest.Binary(t))), 0o644))
	if complaints := run(t, exec.Command("systemd-analyze", "verify", unit)); strings.Contains(complaints, "forktree") {
		t.Error(complaints)
	}
	help := run(t, exec.Command(clustertest.Binary(t), "node", "--help"))
	for _, name := range regexp.MustCompile(`--[a-z][a-z-]+`).FindAllString(text+readDeployFile(t, "node.env"), -1) {
		mustContain(t, help, name+" ")
	}
}
