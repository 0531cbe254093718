package criu

import (
	"strings"
	"testing"
)

func TestThreadWithMoreThanItsRightsIsFound(t *testing.T) {
	const sound = "State:\tT (stopped)\nUid:\t7\t7\t7\t7\nGroups:\t \nSeccomp_filters:\t2\n"
	want := map[string]string{"Uid": "7 7 7 7", "Groups": ""}
	for _, c := range []struct {
		old, new string
		refused  bool
	}{
		{"", "", false},
		{"7\t7\n", "0\t7\n", true},
		{"\t \n", "\t0 \n", true},
		{"\t2\n", "\t1\n", true},
	} {
		status := strings.Replace(sound, c.old, c.new, 1)
		if err := checkStatus(status, want, true); (err != nil) != c.refused {
			t.Errorf("%q: got %v", status, err)
		}
	}
}
