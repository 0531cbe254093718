package event

import (
	"strings"
	"testing"
	"unicode/utf8"
)

func TestReasonsAreValidAndShort(t *testing.T) {
	for _, words := range []string{"Сервис"[:3], "a" + strings.Repeat("ж", 1<<20) + "z", strings.Repeat("\xffa", maxText)} {
		var log Log
		log.Add(Event{Kind: InstanceGone, Reason: "first " + words + " last"})
		got := log.After(0)[0].Reason
		if !utf8.ValidString(got) || len(got) > maxText || !strings.HasPrefix(got, "first") || !strings.HasSuffix(got, "last") {
			t.Errorf("%.20q became %d bytes: %.20q", words, len(got), got)
		}
	}
}
