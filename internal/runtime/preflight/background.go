package preflight

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/outbound"
)

// A destination is where a call went, and whether it did any work there.
type destination struct {
	to             string
	database, idle bool
}

func destinationOf(call Call) destination { return destination{call.To, call.Database, call.Idle} }

// judgeBackground judges the calls that a clone made with no request open. It
// names no path or statement, since those may hold secrets.
func judgeBackground(fn manifest.Function, calls []Call) (v verdict) {
	var worked, pinged []string
	for _, call := range calls {
		switch {
		case call.To == "": // the node refuses such a call
		case slices.Contains(fn.BackgroundHosts, call.To), !call.Database && outbound.Lists(fn.BackgroundHosts, call.To):
		case call.Idle:
			pinged = appendNew(pinged, spelling(fn, call))
		default:
			worked = appendNew(worked, spelling(fn, call))
		}
	}
	for _, name := range pinged {
		if !slices.Contains(worked, name) {
			v.warnings = append(v.warnings, fmt.Sprintf("with no request open, a trial clone opened or checked a connection to %s. Every clone will do the same. Listing it under background_hosts ends this warning", name))
		}
	}
	for _, call := range calledOnlyLater(calls) {
		const only = "a background loop calls %s only on some of its rounds. A new clone runs one round before it serves, %s; give the reload a ticker of its own"
		if call.Reloads {
			v.refusal = fmt.Errorf(only, spelling(fn, call), "and that call reloads what start-up read, so every clone would start with the data of its deploy")
		} else {
			v.warnings = appendNew(v.warnings, fmt.Sprintf(only, spelling(fn, call), "so if that call reloads data, the clone starts with the data of its deploy"))
		}
	}
	if len(worked) == 0 {
		return v
	}
	meaning := "Adding it means that every clone makes such calls for as long as it runs: up to " + strconv.Itoa(fn.Quota) + " clones at once, and none while the function is scaled to zero."
	if fn.Runtime == manifest.RuntimeWasm {
		meaning += " Each new clone also makes its overdue calls before it serves, and cannot start while they fail. A timer that fires once is overdue, and fires, in every clone that starts after its time. An ending clone gives each loop one more round."
	}
	v.refusal = errors.New(strings.Join([]string{
		fmt.Sprintf("with its timers made due and no request open, a trial clone called %s. The calls were held back.", strings.Join(worked, " and ")),
		"Every clone starts from the same snapshot, and would repeat them. That suits reloading prices. It does not suit work that must happen once, such as draining an outbox or sending what start-up had queued: do that in a request, or in a program of its own.",
		"If every clone may make these calls, put this line in " + manifest.FileName + ":",
		manifestLine("background_hosts", fn.BackgroundHosts, worked),
		meaning,
	}, "\n"))
	return v
}

// calledOnlyLater returns the calls that the first round of timers did not make.
func calledOnlyLater(calls []Call) (later []Call) {
	first := map[string]bool{}
	for _, call := range calls {
		if !call.Later {
			first[call.Subject()] = true
		} else if !call.Idle && call.To != "" && !first[call.Subject()] {
			later = append(later, call)
		}
	}
	return later
}

// spelling returns a call's destination as the manifest spells it.
func spelling(fn manifest.Function, call Call) string {
	host, port, err := net.SplitHostPort(call.To)
	if call.Database || err != nil || slices.Contains(fn.AllowHosts, call.To) || port != "80" && port != "443" {
		return call.To
	}
	if strings.Contains(host, ":") {
		return "[" + host + "]"
	}
	return host
}

var plainYAML = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

// manifestLine writes a key with its present values and further ones.
func manifestLine(key string, present, further []string) string {
	values := slices.Concat(present, further)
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
