package check

// judgeResponses checks what one attempt cannot show alone. The only excuse
// for no answer is that the entry node itself was killed or paused while the
// request was open.
func judgeResponses(h *History, v *Verdict) {
	eachRepeat(h.RequestIDs, v.repeatedRequestID)
	for _, u := range h.Unanswered {
		if u.Outcome == Garbled || !h.struck(u.Node, u.Sent, u.Ended, Kill, Pause) {
			v.add(OneResponse, u.Requests, "%d requests sent to %s at %s ended in %s at %s, which no kill or pause of that node explains",
				u.Requests, u.Node, clock(u.Sent), u.Outcome, clock(u.Ended))
		}
	}
	for _, f := range h.Config.Functions {
		if surplus := h.Executions[f.Name] - h.MayHaveRun[f.Name]; surplus > 0 && !f.Idempotent {
			v.add(OneResponse, int(surplus), "%s ran %d times, but only %d requests may have run it",
				f.Name, h.Executions[f.Name], h.MayHaveRun[f.Name])
		}
	}
}

func (f *Findings) repeatedRequestID(id string) {
	f.add(OneResponse, 1, "two responses carry the request id %s", id)
}
