package plan

import "testing"

func TestMessageWithABrokenLetterIsStillRead(t *testing.T) {
	sent := &Message{Report: &Report{Functions: []NodeReport{{Refusal: "Сервис"[:3]}, {Local: Local{Function: "other"}}}}}
	if got, err := Decode(Encode(sent)); err != nil || got.Report.Functions[1].Function != "other" {
		t.Errorf("got %v, %v", got, err)
	}
}
