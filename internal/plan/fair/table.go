package fair

import "time"

// A Client is a hash of whatever a client is known by. Its low bits choose its
// place in a table, so clients must not be able to foretell them.
type Client uint64

// A table has sets*ways places. A client can be in one set only.
const sets, ways = 256, 4

type entry interface {
	// weight is how much would be lost by forgetting the entry.
	weight(now time.Duration) float64
}

// A table remembers the clients that weigh most, however many come. A set takes no
// memory before its first.
type table[T entry] struct{ sets *[sets]*set[T] }

type set[T entry] struct {
	clients [ways]Client
	entries [ways]T
}

// find returns nil for a client that is not in the table.
func (t *table[T]) find(client Client) *T {
	if t.sets == nil || t.sets[client%sets] == nil {
		return nil
	}
	set := t.sets[client%sets]
	for i, other := range set.clients {
		if other == client {
			return &set.entries[i]
		}
	}
	return nil
}

// claim is find, but a new client gets a zero entry in place of the lightest.
func (t *table[T]) claim(now time.Duration, client Client) *T {
	if found := t.find(client); found != nil {
		return found
	}
	if t.sets == nil {
		t.sets = new([sets]*set[T])
	}
	if t.sets[client%sets] == nil {
		t.sets[client%sets] = new(set[T])
	}
	set := t.sets[client%sets]
	lightest, least := 0, set.entries[0].weight(now)
	for i := 1; i < ways; i++ {
		if weight := set.entries[i].weight(now); weight < least {
			lightest, least = i, weight
		}
	}
	set.clients[lightest], set.entries[lightest] = client, *new(T)
	return &set.entries[lightest]
}
