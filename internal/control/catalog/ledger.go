package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Give's definite refusals. After either, nothing has moved and nothing will.
var (
	ErrSpent   = errors.New("a parcel has already been spent")
	ErrRefused = errors.New("the ledger refuses the transfer")
)

// Limits of one Give. An external etcd needs --max-txn-ops=256 to reach both at once.
const (
	MaxRecipients = 100
	MaxSpend      = 100
)

// Burn is the recipient that takes rights out of existence.
const Burn = ""

// A Parcel is a number of rights to run an instance. It never changes: its
// holder can only spend it whole, on new parcels.
type Parcel struct {
	ID       string
	Node     string
	Function string
	Count    int
}

// decodeParcels skips records that are not parcels, and sorts the rest.
func decodeParcels(records []*mvccpb.KeyValue) []Parcel {
	var parcels []Parcel
	for _, record := range records {
		path := strings.Split(strings.TrimPrefix(string(record.Key), ledgerPrefix), "/")
		if count, err := decodeJSON[int](record); err == nil && len(path) == 3 && count > 0 {
			parcels = append(parcels, Parcel{Node: path[0], Function: path[1], ID: path[2], Count: count})
		}
	}
	slices.SortFunc(parcels, func(a, b Parcel) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Function, b.Function), cmp.Compare(a.ID, b.ID))
	})
	return parcels
}

// Ledger returns every node's parcels as they are now, sorted by node.
func (c *Catalog) Ledger(ctx context.Context) ([]Parcel, error) {
	r, err := c.read(ctx, ledgerPrefix)
	if err != nil {
		return nil, err
	}
	return decodeParcels(r.records[ledgerPrefix]), nil
}

// Give spends some of this node's parcels, in one transaction, on a new one of
// keep rights for itself and one for each recipient. Rights given to Burn lower
// Minted, which may not fall below the quota.
//
// If it returns nil, ErrSpent or ErrRefused, the outcome is final and
// View().Parcels shows it. After any other error the transfer may still
// happen: the caller must not use the rights it offered until it has repeated
// the call, with the same arguments, and got one of those three.
func (c *Catalog) Give(ctx context.Context, function string, spend []string, keep int, to map[string]int) error {
	t := transfer{Node: c.self.Name, Function: function, Spend: slices.Sorted(slices.Values(spend)), Keep: keep, To: map[string]int{}}
	for node, count := range to {
		if count != 0 {
			t.To[node] = count
		}
	}
	if err := t.check(); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	defer c.wroteReceipt()
	var err error
	if t.To[Burn] > 0 {
		err = c.updateFleet(ctx, t.keys(), t.decide)
	} else {
		_, err = c.update(ctx, t.keys(), t.decide)
	}
	return err
}

// A transfer is the arguments of Give, in a canonical form.
//
// Its refusals are final because a write is guarded by the revisions of
// everything that it was decided on. An earlier try that is still on its way
// was decided on other revisions, and those never come back.
type transfer struct {
	Node, Function string
	Spend          []string
	Keep           int
	To             map[string]int
}

func (t transfer) check() error {
	switch {
	case len(t.Spend) == 0 || len(t.Spend) > MaxSpend:
		return fmt.Errorf("it must spend between 1 and %d parcels", MaxSpend)
	case len(slices.Compact(slices.Clone(t.Spend))) != len(t.Spend):
		return errors.New("it spends a parcel twice")
	case len(t.To) > MaxRecipients:
		return fmt.Errorf("it has more than %d recipients", MaxRecipients)
	}
	problems := []error{checkSegment("a function's name", t.Function)}
	for _, id := range t.Spend {
		problems = append(problems, checkSegment("a parcel's ID", id))
	}
	for node := range t.To {
		if node != Burn {
			problems = append(problems, checkSegment("a node's name", node))
		}
	}
	for _, count := range append(slices.Collect(maps.Values(t.To)), t.Keep) {
		if count < 0 || count > math.MaxInt32 {
			problems = append(problems, fmt.Errorf("%d is no number of rights", count))
		}
	}
	return errors.Join(problems...)
}

// id is the same for a repeated call. It is unique otherwise, as the IDs of the
// spent parcels are. It names the receipt and the new parcels.
func (t transfer) id() string {
	sum := sha256.Sum256([]byte(encode(t)))
	return hex.EncodeToString(sum[:16])
}

func (t transfer) keys() []string {
	keys := []string{receiptsPrefix(t.Node) + t.id()}
	for _, id := range t.Spend {
		keys = append(keys, parcelKey(t.Node, t.Function, id))
	}
	for node := range t.To {
		if node == Burn {
			keys = append(keys, functionKey(t.Function))
		} else {
			keys = append(keys, memberKey(node))
		}
	}
	return keys
}

func (t transfer) decide(r *reading) ([]clientv3.Op, error) {
	id := t.id()
	receipt := receiptsPrefix(t.Node) + id
	if r.get(receipt) != nil {
		return nil, nil
	}
	writes := []clientv3.Op{put(receipt, true)}
	spent, given := 0, 0
	for _, parcel := range t.Spend {
		key := parcelKey(t.Node, t.Function, parcel)
		count, err := decodeJSON[int](r.get(key))
		if err != nil {
			return nil, ErrSpent
		}
		spent += count
		writes = append(writes, clientv3.OpDelete(key))
	}
	shares := maps.Clone(t.To)
	shares[t.Node] += t.Keep
	for node, count := range shares {
		given += count
		switch {
		case count == 0:
		case node == Burn:
			write, err := t.burn(r, count)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", ErrRefused, err)
			}
			writes = append(writes, write)
		case node != t.Node && !r.mayRun(node):
			return nil, fmt.Errorf("%w: %s is not a member, or is fenced", ErrRefused, node)
		case node != t.Node && r.drains(node): // it may exit before it can pass them on
			return nil, fmt.Errorf("%w: %s is draining", ErrRefused, node)
		default:
			writes = append(writes, put(parcelKey(node, t.Function, id), count))
		}
	}
	if given != spent {
		return nil, fmt.Errorf("%w: it spends %d rights but hands out %d", ErrRefused, spent, given)
	}
	return writes, nil
}

// mayRun is false for a node that is known to be off.
func (r *reading) mayRun(node string) bool {
	member, err := decodeJSON[Member](r.get(memberKey(node)))
	return err == nil && !member.Fenced
}

func (r *reading) drains(node string) bool {
	member, _ := decodeJSON[Member](r.get(memberKey(node)))
	return member.Draining
}

func (t transfer) burn(r *reading, count int) (clientv3.Op, error) {
	f, err := r.function(t.Function)
	if err != nil && !f.Deleted {
		return clientv3.Op{}, err
	}
	if excess := f.Minted - f.Spec.Quota; count > excess {
		return clientv3.Op{}, fmt.Errorf("it burns %d rights, but only %d are above the quota", count, excess)
	}
	f.Minted -= count
	return putFunction(functionKey(t.Function), f), nil
}
