package voter

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// forcedTerms puts a forced recovery's log ahead of the disks it did not see.
const forcedTerms = 1 << 20

var errAllEmpty = errors.New("every disk is empty; waiting for the first voter to found the cluster")

// rivals are states of which none may replace the others.
type rivals []*state

func (r rivals) Error() string {
	return "the voters hold different catalogs, and none is changed: " + describeAll(r) + "; start each voter on its right disk, " +
		"or start one whose catalog you want to give up once with --accept-catalog-loss and that catalog's name, which sets it aside"
}

func describeAll(states []*state) string {
	var each []string
	for _, s := range states {
		each = append(each, s.describe())
	}
	slices.Sort(each)
	return strings.Join(each, ", ")
}

// choose returns the state to start from, given the disks that could be read:
// all of them, unless force is set, and this voter's last.
func choose(disks []*state, voters int, force bool) (*state, error) {
	var damage error
	for _, disk := range disks {
		if disk.Damage != "" {
			damage = errors.Join(damage, errors.New(disk.Damage))
		}
	}
	candidates, err := newestHistory(disks)
	if err != nil {
		return nil, err
	}
	if len(candidates) == 0 && (damage == nil || force) {
		return nil, errAllEmpty
	}
	var best state
	if len(candidates) > 0 {
		best = *slices.MaxFunc(candidates, compareLogs)
	}
	sound := 0
	for _, disk := range those(disks, func(s *state) bool { return s.Cluster == best.Cluster }) {
		best.Term = max(best.Term, disk.Term)
		if disk.sound() && best.continues(disk) {
			sound++
		}
		// A change to three voters was begun, and then the lone one went on by itself.
		if len(candidates) == 1 && disk.Voters < best.Voters && disk.epoch() == best.epoch() && !best.includes(disk) {
			return nil, rivals(disks)
		}
	}
	newborn := best.lastIndex() == genesisIndex && damage == nil
	grows := best.Voters < voters && sound == 1 && damage == nil
	switch {
	case best.Voters > voters:
		return nil, stuckError{fmt.Errorf("the cluster has %d voters, not %d; name as many as before", best.Voters, voters)}
	case force:
		best.Term += forcedTerms
	case grows && candidates[0] == disks[len(disks)-1]:
		return nil, errors.New("waiting for the two new voters to copy this one's disk")
	case sound > voters/2 || newborn || grows:
	case voters == 1:
		return nil, stuckError{fmt.Errorf("the only voter's disk is damaged (%w); restore it, or start with --recover-catalog "+
			"to go on with what is readable, which sets the damaged files aside", damage)}
	default:
		return nil, errors.Join(fmt.Errorf("two of the three voters' disks are empty or damaged, or of another catalog, so confirmed writes may be lost: %s; "+
			"restore one, or restart one of those two voters with --recover-catalog", describeAll(disks)), damage)
	}
	if voters == 1 {
		// A term of its own for each run lets clients tell runs apart, even
		// two that started from the same disk.
		best.Term += rand.Uint64N(forcedTerms)
	}
	return &best, nil
}

// newestHistory returns the disks of the history that continues the most disks. Their logs can be compared.
func newestHistory(disks []*state) ([]*state, error) {
	used := those(disks, func(s *state) bool { return s.used })
	// Beside a catalog that was used, another that never was counts as an empty disk.
	held := those(disks, func(s *state) bool {
		return !s.empty() && (len(used) == 0 || slices.ContainsFunc(used, func(u *state) bool { return u.continues(s) }))
	})
	most := 0
	for _, s := range held {
		most = max(most, len(those(held, s.continues)))
	}
	heads := those(held, func(s *state) bool { return len(those(held, s.continues)) == most })
	if len(heads) == 0 {
		return nil, nil
	}
	// Between catalogs that were never used, any choice will do that all voters make alike.
	head := slices.MaxFunc(heads, func(a, b *state) int {
		return cmp.Or(cmp.Compare(len(a.members), len(b.members)), cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.epoch(), b.epoch()))
	})
	same := those(heads, func(s *state) bool { return s.Cluster == head.Cluster && s.continues(head) && head.continues(s) })
	if len(same) < len(heads) && len(used) > 0 {
		return nil, rivals(disks)
	}
	return same, nil
}

func those(states []*state, wanted func(*state) bool) []*state {
	return slices.DeleteFunc(slices.Clone(states), func(s *state) bool { return !wanted(s) })
}
