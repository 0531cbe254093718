package preflight

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
)

// A Finding is one reason to refuse a deploy, with the line of the manifest that would lift it.
type Finding struct {
	// Problem says what the deploy saw, and what to change in the program.
	Problem string
	// Condition, such as "If the values may repeat", says when the line is right.
	Condition string
	// Key and Values make the line. Values includes those that the manifest already has.
	Key    string
	Values []string

	maxAge string // goes with warmupHostsKey, whose line is all of clone
}

func (f Finding) Error() string { return refusal{f}.Error() }

func (Finding) Is(target error) bool { return target == runtime.ErrBreaksContract }

// Join makes one refusal of all that a deploy's checks have returned, so that the author needs one round of changes.
// It merges the lines of Findings, keeps any other error as it is, and returns nil if all are nil.
func Join(errs ...error) error {
	var all refusal
	for _, err := range errs {
		if joined, ok := err.(refusal); ok {
			all = append(all, joined...)
		} else if err != nil {
			all = append(all, err)
		}
	}
	if len(all) == 0 {
		return nil
	}
	return all
}

type refusal []error

func (r refusal) Unwrap() []error { return r }

func (r refusal) Error() string {
	var paragraphs []string
	var findings []Finding
	for _, err := range r {
		f, ok := err.(Finding)
		if !ok {
			paragraphs = appendNew(paragraphs, err.Error())
			continue
		}
		paragraphs = appendNew(paragraphs, fmt.Sprintf("%s\n%s, use the line for %s below.", f.Problem, f.Condition, f.topKey()))
		findings = append(findings, f)
	}
	text := paragraphs[0]
	if len(paragraphs) > 1 {
		text = fmt.Sprintf("%d things keep this function from being cloned.", len(paragraphs))
		for i, paragraph := range paragraphs {
			text += fmt.Sprintf("\n\n%d. %s", i+1, paragraph)
		}
	}
	if len(findings) == 0 {
		return text
	}
	return fmt.Sprintf("%s\n\nWith `clone: false` each instance starts itself. To be cloned, put this in %s, in place of the same keys:\n%s",
		text, manifest.FileName, strings.Join(linesOf(findings), "\n"))
}

// linesOf gives one line for each key.
func linesOf(findings []Finding) (lines []string) {
	var merged []Finding
	for _, f := range findings {
		i := slices.IndexFunc(merged, func(other Finding) bool { return other.Key == f.Key })
		if i < 0 {
			i, merged = len(merged), append(merged, Finding{Key: f.Key, maxAge: f.maxAge})
		}
		for _, value := range f.Values {
			merged[i].Values = appendNew(merged[i].Values, value)
		}
	}
	for _, f := range merged {
		line := manifestLine(f.Key, f.Values)
		if f.Key == warmupHostsKey {
			line = fmt.Sprintf("    clone: {%s, max_age: %s}", strings.TrimSpace(line), f.maxAge)
		}
		lines = append(lines, line)
	}
	return lines
}

const warmupHostsKey = "warmup_hosts"

func (f Finding) topKey() string {
	if f.Key == warmupHostsKey {
		return "clone"
	}
	return f.Key
}

var plainYAML = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

func manifestLine(key string, values []string) string {
	values = slices.Clone(values)
	for i, value := range values {
		if !plainYAML.MatchString(value) {
			values[i] = strconv.Quote(value)
		}
	}
	return fmt.Sprintf("    %s: [%s]", key, strings.Join(values, ", "))
}

func appendNew(list []string, s string) []string {
	if slices.Contains(list, s) {
		return list
	}
	return append(list, s)
}

// listOf writes names as a sentence does.
func listOf(names []string) string {
	last := len(names) - 1
	if last <= 0 {
		return strings.Join(names, "")
	}
	return strings.Join(names[:last], ", ") + " and " + names[last]
}
