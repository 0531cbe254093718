package manifest

import (
	"encoding/json"
	"testing"
	"time"
)

func TestFunctionStoredWithoutAGraceGetsTheDefault(t *testing.T) {
	for text, want := range map[string]time.Duration{`{"name":"a"}`: New("a").Grace, `{"name":"a","grace":0}`: 0} {
		var f Function
		if err := json.Unmarshal([]byte(text), &f); err != nil || f.Name != "a" || f.Grace != want {
			t.Errorf("%s has a grace of %v: %v", text, f.Grace, err)
		}
	}
}
