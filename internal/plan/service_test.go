package plan

import (
	"testing"
	"time"
)

// A release has made the function ten times slower, and only one node has run it since.
func TestIdleNodesOldServiceTimesGiveWayToANewOne(t *testing.T) {
	const before, after = 500 * time.Microsecond, 5 * time.Millisecond
	var m MeanService
	m.Add(0, before)
	m.Add(1, 0)
	if got := m.Mean(); got != before {
		t.Errorf("with no newer time the mean is %v, want %v", got, before)
	}
	m.Add(1, after)
	m.Add(0, before)
	if got := m.Mean(); got != after {
		t.Errorf("the mean is %v, want %v", got, after)
	}
}
