package doctor

import (
	"regexp"
	"testing"
)

func TestReceiveBuffersMustHoldTheShortWindow(t *testing.T) {
	for rmemMax, want := range map[string]Verdict{"212992\n": Warning, "524287\n": Warning, "524288\n": OK, "": Warning} {
		if got := siteWindow(rmemMax); got.Verdict != want {
			t.Errorf("with an rmem_max of %q: got %+v, want %s", rmemMax, got, want)
		}
	}
	shipped := regexp.MustCompile(`(?m)^net\.core\.rmem_max = (.*)`).FindStringSubmatch(setting("../../../deploy/sysctl.conf"))
	if shipped == nil || siteWindow(shipped[1]).Verdict != OK {
		t.Errorf("deploy/sysctl.conf does not satisfy the doctor: %q", shipped)
	}
}
