package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/testenv"
)

// cronDeploys returns a function that deploys the program with cron libraries, and returns its refusal, if any.
func cronDeploys(t *testing.T) func(library, reload, job string) (refusal string) {
	sh := newShell(t)
	sh.up(1, 2)
	prices := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, 100) }))
	t.Cleanup(prices.Close)
	settings := fmt.Sprintf("name: cron\nclone: true\nmodule: module.wasm\ngrace: 1s\nallow_hosts: [%q]\nbackground_hosts: [%[1]q]\n", prices.Listener.Addr())
	folder := sh.function(settings, withLibraries(t, "cron"))
	return func(library, reload, job string) (refusal string) {
		said, err := sh.command("deploy", folder, "--wait", "0", "--env", "URL="+prices.URL, "--env", "LIBRARY="+library, "--env", "RELOAD="+reload, "--env", "JOB="+job).CombinedOutput()
		if err == nil {
			return ""
		}
		mustContain(t, string(said), "repeating_jobs")
		return string(said)
	}
}

func TestCronLibraryIsRefusedOnlyForAJobThatIsNotFrequent(t *testing.T) {
	t.Parallel()
	deploy := cronDeploys(t)
	const byTheTime = "runs jobs by the time of day"
	for _, c := range []struct{ library, reload, job, says string }{
		{"robfig", "@every 2s", "", ""},
		{"robfig", "*/5 * * * *", "report", ""},
		{"robfig", "@every 2s", "0 10 * * *", byTheTime},
		{"robfig", "@every 2s", "* * * * 6", byTheTime},
		{"robfig", "@every 2s", "@every 24h", byTheTime},
		{"robfig", "@every 2s", "on a new day", "when the date"},
		{"gocron", "@every 1h", "", ""},
		{"gocron", "@every 1h", "0 10 * * *", byTheTime},
	} {
		if refusal := deploy(c.library, c.reload, c.job); !strings.Contains(refusal, c.says) || c.says == "" && refusal != "" {
			t.Errorf("%+v: the refusal is %q", c, refusal)
		}
	}
	t.Run("reload with a longer period", func(t *testing.T) {
		bug := testenv.KnownBug(t, "J601")
		if refusal := deploy("robfig", "@every 6h", ""); refusal != "" {
			bug.Errorf("%s", refusal)
		}
	})
}
