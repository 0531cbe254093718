package readiness

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/telemetry/plot"
)

var limitWords = map[Limit]string{
	NoRoom:     "the nodes that can run it have no more room or memory, or fail to start it",
	Stranded:   "nodes that do not answer hold the rest of the quota",
	LedgerDown: "the rest of the quota cannot move to where there is room, since etcd does not answer",
	NoSnapshot: "no node that answers has the snapshot",
}

// String words the estimate for an operator.
func (e Estimate) String() string {
	var parts []string
	switch {
	case e.Most == 0:
	case e.AtOnce == 0:
		parts = append(parts, "none at once")
	case e.AtOnce == e.Quota:
		parts = append(parts, fmt.Sprintf("%d of the quota's %[1]d at once (%s)", e.Quota, e.atOnceTime()))
	default:
		parts = append(parts, fmt.Sprintf("%d at once (%s)", e.AtOnce, e.atOnceTime()))
	}
	if e.Copies > 0 {
		all, nodes := "", "nodes have"
		if e.Most == e.Quota {
			all = "all "
		}
		if e.Copies == 1 {
			nodes = "node has"
		}
		text := fmt.Sprintf("%s%d in about %s, once %d more %s the image", all, e.Most, seconds(e.MostTime), e.Copies, nodes)
		if e.CopyGuessed {
			text += " (a guess from its size: no copy for demand has been timed)"
		}
		parts = append(parts, text)
	}
	if e.Limit != "" {
		parts = append(parts, fmt.Sprintf("at most %d of %d: %s", e.Most, e.Quota, limitWords[e.Limit]))
	}
	return strings.Join(parts, "; ")
}

func (e Estimate) atOnceTime() string {
	switch {
	case e.AtOnceTime == 0:
		return "running now"
	case e.StartGuessed:
		return seconds(e.AtOnceTime) + ", a guess until one has started"
	}
	return seconds(e.AtOnceTime)
}

func seconds(d time.Duration) string { return fmt.Sprintf("%.1f s", d.Seconds()) }

// String words the loss for an operator.
func (l Loss) String() string {
	remedy := "more room in the other sites"
	if l.QuotaNeeded > 0 {
		remedy = fmt.Sprintf("a quota of %d", l.QuotaNeeded)
	}
	text := fmt.Sprintf("a peak of %s survives the loss of site %s", l.peak(l.Surviving), l.Site)
	if l.Surviving < l.Peak {
		text += fmt.Sprintf(" (one of %s would need %s)", l.peak(l.Peak), remedy)
	}
	if l.Hold > 0 {
		text += fmt.Sprintf("; a request holds an instance for %s ms", plot.Rounded(l.Hold.Seconds()*1000))
	}
	return text
}

func (l Loss) peak(instances int) string {
	if l.Hold == 0 {
		return strconv.Itoa(instances)
	}
	return fmt.Sprintf("%s requests a second", plot.Rounded(float64(instances)*l.RateEach()))
}

// IfAllRise is what to add to the words for a function that would get more by itself than together with the others.
func IfAllRise(together, alone int) string {
	if together >= alone {
		return ""
	}
	return fmt.Sprintf("; room for %d if all functions rise together", together)
}

// IfAllSurvive is IfAllRise for the words of a Loss.
func IfAllSurvive(together, alone int) string {
	return strings.Replace(IfAllRise(together, alone), "room for", "without that site, room for", 1)
}
