// Package watch_test looks at running functions: their metrics, their logs and single instances. It needs root and CRIU.
package watch_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

var client = &http.Client{Timeout: 3 * time.Minute, Transport: &http.Transport{DisableKeepAlives: true}}

type shop struct {
	*local.Cluster
	t *testing.T
}

func newShop(t *testing.T) shop { return shop{clustertest.Start(t, local.Config{Sites: []int{2}}), t} }

func (s shop) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// deploy publishes a till in that language, with limits that no stall reaches.
func (s shop) deploy(name, language, settings string) {
	s.t.Helper()
	folder := "testdata/till-" + language
	text, err := os.ReadFile(folder + "/forktree.yaml")
	s.must(err)
	fn, err := manifest.Parse(folder, append(text, "deadline: 40s\ntimeout: 1m\n"+settings...))
	s.must(err)
	fn.Name = name
	var code []byte
	if language == "go" {
		code, err = wasm.Build(s.t.Context(), folder, fn)
	} else {
		processtest.Need(s.t, "shop-node")
		code, err = process.Build(s.t.Context(), folder, fn)
	}
	s.must(err)
	clustertest.Deploy(s.t, s.Cluster, fn, code)
}

// try returns what the command prints on standard output.
func (s shop) try(args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.Command(clustertest.Binary(s.t), args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "FORKTREE_HOME="+s.Home()), &complaints
	said, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w: %.300s%s", args, err, said, &complaints)
	}
	return string(said), err
}

func (s shop) run(args ...string) string {
	s.t.Helper()
	said, err := s.try(args...)
	s.must(err)
	return said
}

// awaitInstances returns their ids, once all that the function has are ready.
func (s shop) awaitInstances(function string, count int) (ids []string) {
	s.t.Helper()
	clustertest.Eventually(s.t, func() error {
		var tree struct {
			Instances []struct {
				ID    string
				Ready bool
			}
		}
		said, err := s.try("tree", function, "--json")
		if err != nil || json.Unmarshal([]byte(said), &tree) != nil {
			return fmt.Errorf("%s: %v", said, err)
		}
		ids = nil
		for _, in := range tree.Instances {
			if in.Ready {
				ids = append(ids, in.ID)
			}
		}
		if len(ids) != count || len(tree.Instances) != count {
			return fmt.Errorf("want %d instances: %s", count, said)
		}
		return nil
	})
	return ids
}

// hold keeps so many instances on the second node, so that the first has to pass requests on.
func (s shop) hold(function string, count int) []string {
	s.t.Helper()
	_, err := s.Client().Scale(s.t.Context(), trial.Hold(function, count, "s0-n1"))
	s.must(err)
	return s.awaitInstances(function, count)
}

// get takes the header's names and values in turn. It returns status 0 for no answer.
func get(url string, header ...string) (status int, body string) {
	request, _ := http.NewRequest(http.MethodGet, url, nil)
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func (s shop) expect(status int, url string, header ...string) string {
	s.t.Helper()
	got, body := get(url, header...)
	if got != status {
		s.t.Fatalf("%s: status %d, not %d: %s", url, got, status, body)
	}
	return body
}

func (s shop) public(function, path string) string {
	return s.Node("s0-n1").GatewayURL() + "/function/" + function + path
}

// direct does what a user does with curl.
func (s shop) direct(function, target, path string) string {
	s.t.Helper()
	return s.expect(http.StatusOK, s.Nodes[0].ControlURL()+"/direct/"+function+"/"+target+path, "Authorization", "Bearer "+s.APIToken())
}

// startPrometheus scrapes the nodes as docs/monitoring.md says, and returns its own URL.
func (s shop) startPrometheus() string {
	_, err := exec.LookPath("prometheus")
	testenv.Need(s.t, err == nil, "prometheus")
	config := "global: {scrape_interval: 2s}\nscrape_configs:\n"
	for job, path := range map[string]string{"forktree": "/metrics", "functions": "/metrics/instances"} {
		config += fmt.Sprintf("- {job_name: %s, metrics_path: %s, honor_labels: true, authorization: {credentials: %q}, ", job, path, s.APIToken())
		config += strings.ReplaceAll(
			fmt.Sprintf("static_configs: [{targets: [%q, %q]}]}\n", s.Nodes[0].ControlURL(), s.Nodes[1].ControlURL()), "http://", "")
	}
	dir := s.t.TempDir()
	s.must(os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config), 0o600))
	log, err := os.Create(filepath.Join(dir, "log"))
	s.must(err)
	defer log.Close()
	cmd := exec.Command("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	cmd.Dir, cmd.Stderr, cmd.SysProcAttr = dir, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	s.must(cmd.Start())
	s.t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	var found [][]byte
	clustertest.Eventually(s.t, func() error {
		text, _ := os.ReadFile(log.Name())
		if found = regexp.MustCompile(`Listening on".* address=(127.0.0.1:\d+)\s`).FindSubmatch(text); found == nil {
			return fmt.Errorf("its log says: %s", text)
		}
		return nil
	})
	return "http://" + string(found[1])
}

// awaitSeries waits until a query gives just these values, by one label.
func (s shop) awaitSeries(prometheus, query, label string, want map[string]string) {
	s.t.Helper()
	clustertest.Eventually(s.t, func() error {
		var answer struct {
			Data struct {
				Result []struct {
					Metric map[string]string
					Value  [2]any
				}
			}
		}
		status, body := get(prometheus + "/api/v1/query?query=" + url.QueryEscape(query))
		same := status == http.StatusOK && json.Unmarshal([]byte(body), &answer) == nil && len(answer.Data.Result) == len(want)
		for _, series := range answer.Data.Result {
			same = same && series.Value[1] == want[series.Metric[label]]
		}
		if !same {
			return fmt.Errorf("%s gives %s, not %v", query, body, want)
		}
		return nil
	})
}
