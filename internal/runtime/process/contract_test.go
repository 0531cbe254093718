package process_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

// paste adds the lines of a refusal to a manifest, as its author would, and returns their keys.
func paste(t *testing.T, fn *manifest.Function, refusal error) string {
	t.Helper()
	text, keys := "name: shop\nruntime: process\ncommand: [shop]\nport: 8080\nready: /\n", []string(nil)
	for line := range strings.Lines(fmt.Sprint(refusal)) {
		if line, ok := strings.CutPrefix(line, "    "); ok {
			key, _, _ := strings.Cut(line, ":")
			text, keys = text+line, append(keys, key)
		}
	}
	lines, err := manifest.Parse("", []byte(text))
	if err != nil || len(keys) == 0 {
		t.Fatalf("the deploy ended with %v, whose lines give %v", refusal, err)
	}
	if lines.Cloned() {
		fn.Clone = lines.Clone
	}
	fn.BackgroundHosts = append(fn.BackgroundHosts, lines.BackgroundHosts...)
	fn.CheckedConnections = append(fn.CheckedConnections, lines.CheckedConnections...)
	fn.RepeatingIDs = append(fn.RepeatingIDs, lines.RepeatingIDs...)
	return strings.Join(keys, " ")
}

// cloneAfterOneRefusal returns the keys that the deploy asked for, if any.
func cloneAfterOneRefusal(t *testing.T, fn manifest.Function, artifact []byte) (s *subject, keys string) {
	t.Helper()
	s, _, err := warmWithWarnings(t, fn, artifact)
	if err != nil {
		keys = paste(t, &fn, err)
		s, _, err = warmWithWarnings(t, fn, artifact)
	}
	if err != nil {
		t.Fatalf("with the lines for %s: %v", keys, err)
	}
	return s, keys
}
