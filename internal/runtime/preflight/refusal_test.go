package preflight

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

// pasted returns the manifest of an author who has pasted all the lines of a refusal.
func pasted(t *testing.T, refusal error) manifest.Function {
	t.Helper()
	text := "name: shop\n"
	for line := range strings.Lines(refusal.Error()) {
		if line, ok := strings.CutPrefix(line, "    "); ok {
			text += line
		}
	}
	fn, err := manifest.Parse("", []byte(text))
	if err != nil {
		t.Fatalf("%v, from: %s", err, refusal)
	}
	return fn
}

func TestOneRefusalListsEveryChangeAndOneLineForEachKey(t *testing.T) {
	fn := manifest.NewCloned("shop")
	calls := []Call{{To: "db:5432"}, {To: "pay.example:443"}}
	cause := errors.New("the server holds a lock on a shared file")
	generator := func(name string) error {
		return Finding{Problem: "it uses " + name, Condition: "If so", Key: "shared_generators", Values: []string{"old", name}}
	}
	err := Join(Join(CheckWarmupHosts(fn, calls), nil, generator("xid")), judgeBackground(fn, calls[:1]).refusal, cause, generator("ulid"))
	if !errors.Is(err, cause) || !strings.Contains(err.Error(), "4. "+cause.Error()) || !strings.HasPrefix(err.Error(), "5 things") {
		t.Errorf("the refusal is: %v", err)
	}
	fn = pasted(t, err)
	if got := fmt.Sprint(fn.Clone, fn.BackgroundHosts, fn.SharedGenerators); got !=
		"{on [db:5432 pay.example] 1h0m0s false} [db:5432] [old xid ulid]" {
		t.Errorf("its lines give %s", got)
	}
	if Join(nil, nil) != nil || Join(cause).Error() != cause.Error() {
		t.Error("Join adds to what needs no list")
	}
}

func TestWarmUpMayCallOnlyItsHosts(t *testing.T) {
	calls := []Call{{To: "a.example:443"}, {To: "ORDERS", Database: true, Idle: true}, {To: ""}}
	for clone, want := range map[string]string{
		"{warmup_hosts: ['*.example', ORDERS], max_age: 1h}": "",
		"{warmup_hosts: ['*.example'], max_age: never}":      "{on [*.example ORDERS] 0s false}",
		"{warmup_hosts: ['a.example:80'], max_age: 5m}":      "{on [a.example:80 a.example ORDERS] 5m0s false}",
		"true": "{on [a.example ORDERS] 1h0m0s false}",
	} {
		fn, err := manifest.Parse("", []byte("name: shop\nclone: "+clone))
		if err != nil {
			t.Fatal(err)
		}
		got := ""
		if err := CheckWarmupHosts(fn, calls); err != nil {
			fn = pasted(t, err)
			got = fmt.Sprint(fn.Clone)
		}
		if got != want || CheckWarmupHosts(fn, calls) != nil {
			t.Errorf("%s: told to write %s, want %s", clone, got, want)
		}
	}
}
