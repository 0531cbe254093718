package plan

import (
	"testing"
	"time"
)

// A release has made the function ten times slower, and only one node has run it since.
func TestIdleNodesOldServiceTimesGiveWayToANewOne(t *testing.T) {
	const before, after = 500 * time.Microsecond, 5 * time.Millisecond
	var m meanService
	m.add(0, before)
	m.add(1, 0)
	if got := m.mean(); got != before {
		t.Errorf("with no newer time the mean is %v, want %v", got, before)
	}
	m.add(1, after)
	m.add(0, before)
	if got := m.mean(); got != after {
		t.Errorf("the mean is %v, want %v", got, after)
	}
}
