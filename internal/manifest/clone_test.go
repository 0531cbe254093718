package manifest

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestOnlyAManifestThatAsksIsCloned(t *testing.T) {
	for text, want := range map[string]struct {
		cloning Cloning
		min     int
	}{
		"":                        {Cloning{}, 1},
		"min: 0":                  {Cloning{}, 0},
		"clone: false":            {Cloning{Mode: CloneOff}, 1},
		"clone: true":             {Cloning{Mode: CloneOn}, 0},
		"min: 2\nclone: true":     {Cloning{Mode: CloneOn}, 2},
		"stale_hosts: [a]":        {Cloning{}, 1},
		"clone: {max_age: never}": {Cloning{Mode: CloneOn}, 0},
		"clone:\n  warmup_hosts: [db:5432, orders_db]\n  max_age: 1h": {
			Cloning{Mode: CloneOn, WarmupHosts: []string{"db:5432", "orders_db"}, MaxAge: time.Hour}, 0,
		},
	} {
		f, err := Parse("m", []byte("name: f\n"+text))
		if err != nil || !reflect.DeepEqual(f.Clone, want.cloning) || f.Min != want.min {
			t.Errorf("%q gives %+v and min %d: %v", text, f.Clone, f.Min, err)
		}
		var stored Function
		encoded, _ := json.Marshal(f)
		if err := json.Unmarshal(encoded, &stored); err != nil || !reflect.DeepEqual(stored, f) {
			t.Errorf("%q is stored as %+v: %v", text, stored.Clone, err)
		}
	}
}

func TestMistakesUnderCloneNameTheirLine(t *testing.T) {
	for text, want := range map[string]string{
		"clone: 1h":                   "m:2: clone: must be true, false, or",
		"clone:\n  warmup_hosts: [a]": "m:3: clone.warmup_hosts: needs max_age",
		"clone:\n  max_age: 0s":       "m:3: clone.max_age: must be a time",
		"clone:\n  max_age: 60":       "m:3: clone.max_age: must be a time",
		"clone:\n  max_age: 10ms":     "m:3: clone.max_age: must be from 1s",
		"clone:\n  maxage: 1h":        "m:3: clone.maxage: unknown key; use one of max_age, repeat_samples, warmup_hosts",
	} {
		if _, err := Parse("m", []byte("name: f\n"+text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestFunctionStoredBeforeTheKeyIsClonedAndNeverExpires(t *testing.T) {
	var f Function
	if err := json.Unmarshal([]byte(`{"name":"a","allow_hosts":["b"],"databases":["c"]}`), &f); err != nil {
		t.Fatal(err)
	}
	if _, expires := f.Expiry(); !f.Cloned() || expires || !reflect.DeepEqual(f.Clone.WarmupHosts, []string{"b", "c"}) {
		t.Errorf("got %+v", f.Clone)
	}
}

func TestOnlyServersMayRepeatSamplesOrPassFourGigabytes(t *testing.T) {
	const server = "runtime: process\ncommand: [a]\nport: 8080\nready: /\n"
	for _, line := range []string{"clone: {repeat_samples: true}", "memory_limit_mb: 16384"} {
		if _, err := Parse("m", []byte("name: f\n"+server+line)); err != nil {
			t.Error(err)
		}
		if _, err := Parse("m", []byte("name: f\n"+line)); err == nil {
			t.Errorf("a Go function may have %s", line)
		}
	}
}
