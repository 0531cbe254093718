package manifest

import (
	"strings"
	"testing"
)

func TestTimesThatCouldOverflowAreRefused(t *testing.T) {
	for _, key := range []string{"timeout", "idle", "warmup_timeout"} {
		if _, err := Parse("m", []byte("name: f\n"+key+": 2562047h\n")); err == nil || !strings.HasPrefix(err.Error(), "m:2: "+key) {
			t.Errorf("the longest %s gives %v", key, err)
		}
		if _, err := Parse("m", []byte("name: f\n"+key+": 8760h\n")); err != nil {
			t.Error(err)
		}
	}
}

func TestSettingsInASecondDocumentAreNotIgnored(t *testing.T) {
	if _, err := Parse("m", []byte("name: f\n---\nquota: 2\n")); err == nil || !strings.HasPrefix(err.Error(), "m:3: ") {
		t.Errorf("a second document gives %v", err)
	}
	if _, err := Parse("m", []byte("---\nname: f\n---\n# the end\n")); err != nil {
		t.Error(err)
	}
}
