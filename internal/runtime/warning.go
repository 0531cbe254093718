package runtime

import "strings"

const warningPrefix = "warning: "

// Warner returns a function that sends a warning to whoever deploys, by way of
// the progress function of Warm or Refresh.
func Warner(progress func(step string)) func(warning string) {
	return func(warning string) { progress(warningPrefix + warning) }
}

// AsWarning tells a Warner's warning from a step.
func AsWarning(step string) (warning string, ok bool) { return strings.CutPrefix(step, warningPrefix) }
