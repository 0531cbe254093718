package route

import "time"

// leastOnLink keeps replies coming, which alone can show that the link has recovered.
const leastOnLink = 2

// A linkWindow limits the requests outstanding at a node whose link holds them up.
//
// Such a node quotes no wait and refuses nothing, since the queue is in the network. So the window goes
// by the lag, which is how much longer than at best a request and its reply have been on their way.
type linkWindow struct {
	size       float64       // 0 is no limit
	narrowedAt time.Duration // replies to what was sent before then say nothing of the present size
}

func (w *linkWindow) full(outstanding int) bool { return w.size > 0 && float64(outstanding+1) > w.size }

// replied takes a reply to a request that was sent so long ago, and how many are still outstanding.
func (w *linkWindow) replied(now, took, lag, deadline time.Duration, outstanding int) {
	tolerated := deadline / 5
	switch open := float64(outstanding + 1); {
	case lag > tolerated:
		if w.size == 0 || now-took > w.narrowedAt {
			w.size, w.narrowedAt = max(leastOnLink, open*max(0.5, min(0.75, float64(tolerated)/float64(lag)))), now
		}
	case w.size == 0:
	case lag > tolerated/4:
		w.size = min(w.size+1/w.size, max(w.size, open+1))
	case w.size > 4*open: // the link is quick again, and the load fits with room to spare
		w.size = 0
	default:
		w.size++
	}
}
