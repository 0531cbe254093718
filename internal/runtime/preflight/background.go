package preflight

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/outbound"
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
	worked := unlisted(fn, fn.BackgroundHosts, slices.DeleteFunc(slices.Clone(calls), func(c Call) bool { return c.Idle }))
	for _, name := range unlisted(fn, fn.BackgroundHosts, calls) {
		if !slices.Contains(worked, name) {
			v.warnings = append(v.warnings, fmt.Sprintf("with no request open, a trial clone opened or checked a connection to %s. "+
				"Every clone will do the same. Listing it under background_hosts ends this warning", name))
		}
	}
	if len(worked) == 0 {
		return v
	}
	v.refusal = Finding{
		Problem: fmt.Sprintf("with its timers made due and no request open, a trial clone called %s. The calls were held back.\n"+
			"Every clone would make them: up to %d at once, and none while the function is scaled to zero. That suits reloading prices. "+
			"It does not suit work that must happen once, such as a daily job or sending what start-up had queued: "+
			"do that in a request, or in a program of its own.", listOf(worked), fn.Quota),
		Condition: "If every clone may make these calls",
		Key:       "background_hosts", Values: slices.Concat(fn.BackgroundHosts, worked),
	}
	return v
}

// unlisted returns where calls went that a list of the manifest's does not cover, as the manifest spells that.
func unlisted(fn manifest.Function, list []string, calls []Call) (names []string) {
	for _, call := range calls {
		listed := slices.Contains(list, call.To) || !call.Database && outbound.Lists(list, call.To)
		if call.To != "" && !listed { // the node refuses a call that goes nowhere
			names = appendNew(names, spelling(fn, call))
		}
	}
	return names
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
