package source

import (
	"testing"
	"time"
)

// A parent that makes its children take turns accepts them, and offers nothing yet.
func TestPatientFetchOutlastsHangUpsWhileItWaitsForItsTurn(t *testing.T) {
	for name, c := range map[string]struct{ hangUpEvery, dialTakes time.Duration }{
		"slow to answer": {6 * time.Second, 1500 * time.Millisecond},
		"hangs up often": {500 * time.Millisecond, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := New(Config{Self: "self", Feed: Feed{Stripes: [][]string{{"parent"}}}, Chunks: 64, ChunkBytes: 1, Run: 4, Patient: true}, 0)
			dialled := map[ConnID]time.Duration{}
			for now, hangUp := time.Duration(0), c.hangUpEvery; now < hopelessAfter-lostAfter; now += TickEvery {
				m.Tick(now)
				for _, a := range m.Actions() {
					switch a.Kind {
					case Open:
						dialled[a.Conn] = now
					case Close:
						if delete(dialled, a.Conn); c.dialTakes == 0 {
							t.Fatalf("it left its parent after %v", now)
						}
					case Lost:
						t.Fatalf("it was lost after %v", now)
					}
				}
				for id, at := range dialled {
					if now >= hangUp {
						delete(dialled, id)
						m.Failed(now, id, Crashed)
					} else if now >= at+c.dialTakes {
						m.Accepted(now, id, Offer{}) // after the first time, only a sign of life
					}
				}
				if now >= hangUp {
					hangUp += c.hangUpEvery
				}
			}
		})
	}
}
