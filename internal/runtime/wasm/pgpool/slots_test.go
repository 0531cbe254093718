package pgpool

import (
	"testing"
	"time"
)

var start = time.Unix(1, 0)

func TestTheLastSlotIsKeptFromTransactions(t *testing.T) {
	var ss slots
	live, first := tenant{bound: 3}, new(Client)
	granted := func(c *Client, transaction bool) *slot {
		s, _, _ := ss.take(claim{tenant: live, borrower: borrower{client: c}, transaction: transaction}, start)
		return s
	}
	if granted(first, true) == nil || granted(new(Client), true) == nil || granted(new(Client), true) != nil {
		t.Fatal("a pool of three should allow two transactions")
	}
	lone := granted(new(Client), false)
	if lone == nil {
		t.Fatal("a lone statement was kept from the last slot")
	}
	ss.remove(lone)
	beside := granted(first, false)
	if beside == nil {
		t.Fatal("a statement beside a transaction was kept from the last slot")
	}
	ss.remove(beside)
	if granted(new(Client), false) != nil {
		t.Error("code that nests its statements got the last slot for an outer one")
	}
}

func TestWhenAnotherTenantsSlotIsTaken(t *testing.T) {
	old, fresh := tenant{release: "old", bound: 2}, tenant{release: "new", bound: 2}
	for name, c := range map[string]struct {
		second    tenant // whose the slot in use is
		idle      time.Duration
		impatient bool
		taken     bool
	}{
		"by one that has none":      {old, 0, false, true},
		"by one that has its own":   {fresh, 0, false, false},
		"by one that has waited":    {fresh, 0, true, true},
		"when it is not being used": {fresh, disusedAfter, false, true},
	} {
		ss := slots{all: []*slot{{tenant: old, idleSince: start}, {tenant: c.second}}}
		s, _, inherited := ss.take(claim{tenant: fresh, impatient: c.impatient}, start.Add(c.idle))
		if (s != nil) != c.taken || inherited != c.taken || len(ss.all) != 2 {
			t.Errorf("%s: got %+v of %d slots, inherited: %v", name, s, len(ss.all), inherited)
		}
	}
}

func TestRequestsOfOneInstanceDoNotPassForNestedStatements(t *testing.T) {
	var ss slots
	client := new(Client)
	granted := func(request uint32, transaction bool) bool {
		s, _, _ := ss.take(claim{tenant: tenant{bound: 3}, borrower: borrower{client, request}, transaction: transaction}, start)
		return s != nil
	}
	if !granted(1, true) || !granted(2, true) || granted(3, true) || ss.nests {
		t.Fatal("a pool of three should allow two transactions")
	}
	if !granted(2, false) {
		t.Error("a statement beside a transaction was kept from the last slot")
	}
}

func TestTheLastSlotIsKeptFromAnotherGoroutinesTransaction(t *testing.T) {
	var ss slots
	client := new(Client)
	take := func(goroutine uint32, keeps bool, after time.Duration) *slot {
		wish := claim{tenant: tenant{bound: 3}, borrower: borrower{client: client}, goroutine: goroutine, transaction: keeps, keeps: keeps, keepsFor: time.Second}
		s, _, _ := ss.take(wish, start.Add(after))
		return s
	}
	if take(1, true, 0) == nil || take(2, true, 0) == nil || take(3, true, 0) != nil {
		t.Fatal("a pool of three should allow two transactions")
	}
	for who, claim := range map[string]func() *slot{
		"a lone statement":                 func() *slot { return take(3, false, 0) },
		"a holder's second transaction":    func() *slot { return take(2, true, 0) },
		"one that the others may wait for": func() *slot { return take(3, true, time.Second) },
	} {
		s := claim()
		if ss.remove(s); s == nil {
			t.Errorf("%s was kept from the last slot", who)
		}
	}
}

func TestTheLastSlotGoesToAGoroutineThatATransactionMayWaitFor(t *testing.T) {
	var ss slots
	first, second := new(Client), new(Client)
	granted := func(c *Client, turn, goroutine uint32) bool {
		wish := claim{tenant: tenant{bound: 3}, borrower: borrower{client: c}, turn: turn, goroutine: goroutine, transaction: true, keeps: true, keepsFor: time.Second}
		s, _, _ := ss.take(wish, start)
		return s != nil
	}
	if !granted(first, 1, 1) || !granted(second, 1, 1) || granted(first, 2, 2) || !granted(first, 1, 3) {
		t.Error("the last slot should go to the same request, and not to a later one")
	}
}
