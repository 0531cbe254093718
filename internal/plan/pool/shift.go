package pool

import "time"

// The mean service time moves a little with each request that ends, and few end once they have become slow. So it
// begins again when several spells in a row contradict it. journal/decisions/service-shifts.md has the evidence.

const (
	// A spell lasts for MeasureEvery and for spellRequests at least.
	spellRequests = 3
	// shiftSpells must each have had shiftFactor times the mean. A stall of the machine falls into two at most.
	shiftSpells, shiftFactor = 3, 2
)

// A shift is the evidence that requests have become slower.
type shift struct {
	// Of the present spell.
	held  time.Duration
	ended int

	spells int           // in a row, that were slow
	least  time.Duration // the lowest of their means
}

func (s *shift) add(took time.Duration) { s.held, s.ended = s.held+took, s.ended+1 }

// endSpell returns the service time to go by from now on, or 0 if the mean stands.
func (s *shift) endSpell(mean time.Duration) time.Duration {
	if s.ended < spellRequests {
		return 0
	}
	latest := s.held / time.Duration(s.ended)
	if latest <= shiftFactor*mean {
		*s = shift{}
		return 0
	}
	if s.spells > 0 {
		latest = min(latest, s.least)
	}
	if *s = (shift{spells: s.spells + 1, least: latest}); s.spells < shiftSpells {
		return 0
	}
	*s = shift{}
	return latest
}

// followShift is called at every measurement.
func (s *Sizer) followShift() {
	if service := s.shift.endSpell(s.service); service > 0 {
		s.service, s.served = service, shiftSpells*spellRequests
	}
}
