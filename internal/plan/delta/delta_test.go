package delta

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"
)

type entry struct {
	name  string
	value int
}

type message struct {
	Header
	entries []entry
	table   map[string]int // the sender's, when it sent this
}

func apply(r *Receiver[entry], h Header, entries []entry) bool {
	return r.Apply(h, entries, func(e *entry) string { return e.name }, func(string, *entry, *entry) {})
}

// Whatever is lost, late or restarted, a receiver that says its copy is complete has the table as it was sent.
func TestCompleteCopyIsTheSendersTable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var sender Sender[entry]
	var receiver Receiver[entry]
	var late []message
	table, deltas, incomplete := map[string]int{}, 0, 0
	for step := range 20000 {
		switch name, dice := fmt.Sprint(random.IntN(30)), random.IntN(1000); {
		case dice < 3:
			sender, table = Sender[entry]{}, map[string]int{}
		case dice < 6:
			receiver = Receiver[entry]{}
		case dice < 100:
			delete(table, name)
			sender.Retain(func(other string) bool { return other != name })
		case dice < 600:
			table[name] = step
			sender.Set(name, entry{name, step})
		}
		m := message{table: maps.Clone(table)}
		m.Header, m.entries = sender.Take(time.Duration(step) * time.Millisecond)
		switch dice := random.IntN(100); {
		case dice < 5:
			late = append(late, m)
			continue
		case dice < 8 && len(late) > 0:
			m, late = late[len(late)-1], nil
		}
		if !apply(&receiver, m.Header, m.entries) {
			sender.Missed(m.Version)
			incomplete++
			continue
		}
		if m.Base != 0 {
			deltas++
		}
		if len(receiver.rows) != len(m.table) {
			t.Fatalf("step %d: %d entries for %d", step, len(receiver.rows), len(m.table))
		}
		for name, value := range m.table {
			if got := receiver.Get(name); got == nil || got.value != value {
				t.Fatalf("step %d: %s is %v, and was sent as %d", step, name, got, value)
			}
		}
	}
	if deltas < 12000 || incomplete < 100 {
		t.Errorf("%d messages were changes that fitted, and %d did not fit", deltas, incomplete)
	}
}

func TestWholeTableIsSentOnceForOneLossAndRepeatsNoSingleEntry(t *testing.T) {
	var sender Sender[entry]
	for i := range 10 {
		sender.Set(fmt.Sprint(i), entry{name: fmt.Sprint(i)})
	}
	sender.Take(1)
	sender.Once("gift", entry{name: "gift"})
	missed, entries := sender.Take(2)
	if len(entries) != 1 || !sender.Missed(missed.Version) {
		t.Fatalf("sent %v, and would not send the rest", entries)
	}
	if _, entries = sender.Take(3); len(entries) != 10 {
		t.Errorf("the whole table is %v", entries)
	}
	if sender.Missed(missed.Version) {
		t.Error("a request that crossed the whole table would have it sent again")
	}
}
