package watch_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestLogsKeepWholeLinesOfJSON(t *testing.T) {
	t.Parallel()
	s := shop{clustertest.Start(t, local.Config{Sites: []int{2}, Args: []string{"--log-format=json"}}), t}
	want := map[int]int{300: 1500, 50_000: 10} // lines, by the length of their padding
	for _, name := range []string{"go", "node"} {
		s.deploy(name, name, "min: 0")
		id := s.hold(name, 1)[0]
		for bytes, lines := range want {
			s.run("invoke", name, "--instance", id, "--path", fmt.Sprintf("/print?lines=%d&bytes=%d", lines, bytes))
		}
		clustertest.Eventually(t, func() error {
			shown, _ := s.try("logs", name, "--raw", "--last", "5000")
			var logged strings.Builder
			for line := range strings.Lines(s.Node("s0-n1").LogTail(5000)) {
				var record struct{ Function, Line string }
				if json.Unmarshal([]byte(line), &record) == nil && record.Function == name {
					fmt.Fprintln(&logged, record.Line)
				}
			}
			if a, b := paddings(shown), paddings(logged.String()); !maps.Equal(a, want) || !maps.Equal(b, want) {
				return fmt.Errorf("of %s, the command shows %v and the node's log has %v", name, a, b)
			}
			return nil
		})
	}
}

func paddings(text string) map[int]int {
	counts := map[int]int{}
	for line := range strings.Lines(text) {
		var printed struct{ Pad string }
		if json.Unmarshal([]byte(line), &printed) == nil {
			counts[len(printed.Pad)]++
		}
	}
	return counts
}
