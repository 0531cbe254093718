package fair

import "time"

// A Limiter spaces out each client's events, by the generic cell rate algorithm.
// The zero value is ready for use.
type Limiter struct{ clients table[nextTurn] }

// nextTurn is when a client's next event is due.
type nextTurn time.Duration

func (t nextTurn) weight(time.Duration) float64 { return float64(t) }

// Reserve gives the client its next turn, of one in every interval, and returns how
// far ahead that lies. If that would be horizon or more, it gives none.
func (l *Limiter) Reserve(now time.Duration, client Client, interval, horizon time.Duration) (ahead time.Duration, ok bool) {
	turn := l.clients.claim(now, client)
	if ahead = max(time.Duration(*turn)-now, 0); ahead >= horizon {
		return horizon, false
	}
	*turn = nextTurn(now + ahead + interval)
	return ahead, true
}

// A client that is refused for its own excess hears so once in RefusalInterval, and
// within LongestPause. A bot that asks again at once thus costs little CPU.
const RefusalInterval, LongestPause = 10 * time.Millisecond, time.Second
