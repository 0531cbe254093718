package source

import "time"

// Where machines are short of CPU, or packets are lost, live parents fall silent
// for hundreds of milliseconds. No timeout tells that from a freeze. But a parent
// that speaks again has shown what silences are to be expected here, so the
// fetch allows all its parents more for a while. Where none has, a freeze is
// noticed as soon as ever.
const (
	// usualGap is a beat and the ticks on either side of it, or a long round trip.
	usualGap = BeatEvery + 3*TickEvery

	stutterFactor = 8                      // times a gap's excess over usualGap
	mostStutter   = 750 * time.Millisecond // so that silence is still noticed before starveAfter
	stutterFor    = 4 * time.Second
)

// A stutter is the extra silence that one node's worst recent gap calls for.
type stutter struct{ allow, until time.Duration }

// noteGap takes a silence that a node has ended.
func (m *Machine) noteGap(node string, gap time.Duration) {
	allow := min(stutterFactor*(gap-usualGap), mostStutter)
	if was := m.stutters[node]; allow > 0 && (allow >= was.allow || m.awake >= was.until) {
		m.stutters[node] = stutter{allow, m.awake + stutterFor}
	}
}

// stuttering returns the extra silence that all nodes but one call for.
func (m *Machine) stuttering(except string) (allow time.Duration) {
	for node, s := range m.stutters {
		if node != except && m.awake < s.until {
			allow = max(allow, s.allow)
		}
	}
	return allow
}
