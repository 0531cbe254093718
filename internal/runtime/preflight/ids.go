package preflight

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

const (
	leastBits = 64
	// mostNamed bounds the fields that one verdict names.
	mostNamed = 10
)

var tracingName = regexp.MustCompile(`(?i)^(trace(parent|state)|baggage|b3|x-b3-.*|x-datadog-.*|sentry-trace|newrelic|x-cloud-trace-context|server-timing|.*(request|req|correlation|trace|span)[-_]?id)$`)

// judgeIDs compares what two clones answered and sent. It quotes no value, since
// a session id is a secret.
func judgeIDs(fn manifest.Function, first, second []exchange, now time.Time) (v verdict) {
	a, b := historyOf(first), historyOf(second)
	// Half of the requests leaves room for a clone that drew some ids more at its start.
	enough := max(min(len(a), len(b))/2, 3)
	compared := fmt.Sprintf("Compared: the sample request, %s, %d times in one clone and %d in another. Other requests were not.", sampleName(fn), len(a), len(b))

	var refused, named []field
	doubts := map[field]string{}
	doubt := func(f field, why string) {
		if doubts[f] == "" && !mayRepeat(fn, f) {
			doubts[f], named = why, append(named, f)
		}
	}
	// These come first, since ids of the time can also agree in two clones by chance, as a counter's do.
	for _, f := range sharedMachines(a, b) {
		doubt(f, "is made of the time and a machine's number, which all clones share, so two that make one at the same moment can make the same")
	}
	for _, s := range findSeries(a, b) {
		long, id := len(s.repeats) >= enough, s.looksLikeID(now)
		switch {
		case mayRepeat(fn, s.field) || slices.Contains(refused, s.field):
		case long && id && s.traces(a):
			doubt(s.field, "repeats across clones, so different requests will share it in logs and traces")
		case long && id:
			refused = append(refused, s.field)
		case id && s.withoutLongest().looksLikeID(now): // one may be a statement that each clone prepares
			doubt(s.field, "looks random, and some of its values came up in both clones; if it is an id, it is not unique")
		case long && s.kind != sentBytes && s.mostlyShared():
			doubt(s.field, "takes the same values in every clone, as a counter does; if it is an id, it is not unique")
		}
	}
	named = slices.DeleteFunc(named, func(f field) bool { return slices.Contains(refused, f) })
	for _, f := range named[:min(len(named), mostNamed)] {
		v.warnings = append(v.warnings, fmt.Sprintf("%s %s. %s Listing %.80q under repeating_ids ends this warning", f, doubts[f], compared, f.name))
	}
	if len(refused) > 0 {
		v.refusal = refuseIDs(fn, refused[:min(len(refused), mostNamed)], compared)
	}
	return v
}

func refuseIDs(fn manifest.Function, fields []field, compared string) error {
	var places, names []string
	for _, f := range fields {
		places, names = append(places, f.String()), appendNew(names, f.name)
	}
	fix := "Make ids from crypto/rand, as uuid.New and uuid.NewV7 do without EnableRandPool, or make the generator anew in sdk.AfterClone."
	if fn.Runtime == manifest.RuntimeProcess {
		fix = "Make each id from the language's own secure random source, with no pool or counter in between, or make the generator anew at the manifest's after_clone path."
	}
	return Finding{
		Problem: fmt.Sprintf("two trial clones gave out the same ids, in %s.\n"+
			"The generator's state is in the snapshot, so every clone would give these ids to different requests. %s\n%s",
			strings.Join(places, " and "), fix, compared),
		Condition: "If different clients may get equal values there, which rules out keys, session ids and tokens",
		Key:       "repeating_ids", Values: slices.Concat(fn.RepeatingIDs, names),
	}
}

func sampleName(fn manifest.Function) string { return fn.Sample.Method + " " + fn.Sample.Path }

// mayRepeat also takes a field's dotted path, such as order.id, for its name.
func mayRepeat(fn manifest.Function, f field) bool {
	return slices.ContainsFunc(fn.RepeatingIDs, func(listed string) bool {
		return strings.EqualFold(listed, f.name) || f.kind == "field" && strings.HasSuffix(listed, "."+f.name)
	})
}

func (s series) looksLikeID(now time.Time) bool {
	var shared []string
	for _, r := range s.repeats {
		shared = append(shared, r.shared)
	}
	return len(shared) > 0 && (randomBits(shared) >= leastBits || s.repeats[0].stampedCounter(now))
}

func (s series) withoutLongest() series {
	s.repeats = slices.SortedFunc(slices.Values(s.repeats), func(a, b repeat) int { return len(b.shared) - len(a.shared) })[1:]
	return s
}

func (s series) mostlyShared() bool {
	return !slices.ContainsFunc(s.repeats, func(r repeat) bool { return 2*len(r.shared) < len(r.word) })
}

// traces reports whether the series is a tracing header, or quotes one. As a cookie
// or under another name in a call, such as Idempotency-Key, the value does more than trace.
func (s series) traces(h history) bool {
	if s.kind == "cookie" || s.message != theAnswer && !tracingName.MatchString(s.name) {
		return false
	}
	return slices.ContainsFunc(slices.Concat(h...), func(w word) bool {
		return w.kind == "header" && tracingName.MatchString(w.name) && strings.Contains(w.text, s.repeats[0].word)
	})
}

// sharedMachines returns the fields in which every request of both clones had a new
// id of the time and of one and the same machine.
func sharedMachines(a, b history) (fields []field) {
	type source struct {
		field
		machine string
	}
	seen, requests := map[word]bool{}, map[source]int{}
	for request, words := range slices.Concat(a, b) {
		if request == len(a) {
			clear(seen) // two clones may well have made the same
		}
		for _, w := range words {
			machine, ok := machineOf(w.text)
			if from := (source{w.field, machine}); ok && !seen[w] && requests[from] == request {
				if requests[from]++; requests[from] == len(a)+len(b) {
					fields = append(fields, w.field)
				}
			}
			seen[w] = true
		}
	}
	return fields
}
