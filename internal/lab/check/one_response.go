package check

import "fmt"

// judgeResponses checks what one attempt cannot show alone. The only excuse
// for no answer is that the entry node itself was killed or paused while the
// request was open.
func judgeResponses(h *History, v *Verdict) {
	eachRepeat(h.RequestIDs, v.repeatedRequestID)
	givenUpEarly := 0
	for _, u := range h.Unanswered {
		switch {
		case u.Outcome != Garbled && h.struck(u.Node, u.Sent, u.Ended, Kill, Pause):
		case u.Outcome == Silent && u.Ended.Sub(u.Sent) < h.Config.AnswerWithin:
			givenUpEarly += u.Requests
		default:
			detail := ""
			if u.Detail != "" {
				detail = " (" + u.Detail + ")"
			}
			v.add(OneResponse, u.Requests, "%d requests sent to %s at %s ended in %s at %s, which no kill or pause of that node explains%s",
				u.Requests, u.Node, clock(u.Sent), u.Outcome, clock(u.Ended), detail)
		}
	}
	if givenUpEarly > 0 {
		v.Unchecked = append(v.Unchecked, fmt.Sprintf("%d requests were still open when the run ended, before the %v that the promise allows them; let it settle for longer",
			givenUpEarly, h.Config.AnswerWithin))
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
