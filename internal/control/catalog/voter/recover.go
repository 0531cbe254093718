package voter

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/sys/poll"
)

// Raft is safe as long as a member never forgets an entry that it acknowledged
// or a term that it voted in. Recovery finds a state that covers both, without
// relying on the member's own disk alone.
//
//   - If the other two have a quorum, one of them commits a write, which without
//     this member takes both, and sends its database. That is later than
//     anything this member ever promised. Its own disk plays no part.
//   - If they have none, it reads all three disks and takes the most advanced
//     log and the highest term. A confirmed write is on two disks, so one may
//     be empty, old or corrupt.
//
// Each voter does this by itself. Whatever the others do meanwhile, it ends up
// as a follower that lags, which raft is made for.
//
// Membership changes only from one voter to three, and never through raft. The two
// with empty disks each copy the lone voter's, and list three members in it. That one
// follows last, so there is never one disk of three voters beside two empty ones.

const (
	// leaderlessWait is how long two running voters get to elect a leader.
	leaderlessWait = 3 * time.Second
	// forcedWait is how long a forced recovery waits for all voters first.
	forcedWait = 3 * time.Second
	// forcedTerms puts a forced recovery's log ahead of the disks it did not see.
	forcedTerms = 1 << 20
)

// A stuckError will not go away without an operator.
type stuckError struct{ error }

// recoverAndStart returns nil once the member runs.
func (v *Voter) recoverAndStart(force bool) error {
	began, nextLog := time.Now(), 3*time.Second
	for v.lifetime.Err() == nil {
		waited := time.Since(began)
		s, source, err := v.findState(waited, force && (waited > forcedWait || len(v.names) == 1))
		if err == nil {
			err = v.install(s)
		}
		if err == nil {
			v.config.Log.Info("starting etcd", "state_from", source, "index", s.lastIndex(), "took", time.Since(began))
			return nil
		}
		if errors.As(err, new(stuckError)) {
			return err
		}
		if waited > nextLog {
			nextLog = waited + 15*time.Second
			v.config.Log.Warn("this voter cannot start yet", "err", err)
		}
		poll.Sleep(v.lifetime, min(20*time.Millisecond+waited/10, time.Second))
	}
	return v.lifetime.Err()
}

func (v *Voter) findState(waited time.Duration, force bool) (s *state, source string, err error) {
	others, missing := v.pollOthers()
	if missing != nil && (!force || len(others) == 0) {
		return nil, "", fmt.Errorf("a voter needs both others to check its disk against; start them, "+
			"on new machines if need be, or if one is gone for good, restart this one with --recover-catalog: %w", missing)
	}
	running := 0
	for _, other := range others {
		if other.Running {
			running++
		}
	}
	if running == 2 {
		// Not always the same one, in case its link or its disk is bad.
		if donor := others[rand.N(2)]; donor.HasLeader {
			s, err := v.fetch(donor.name, askCommitted)
			return s, "a quorum", err
		}
		if waited < leaderlessWait {
			return nil, "", errors.New("the other voters have no leader yet")
		}
	}
	var disks []*state
	for _, other := range others {
		disk, err := v.fetch(other.name, askDisk)
		if err != nil {
			return nil, "", err
		}
		disks = append(disks, disk)
	}
	own, err := v.readDisk()
	if err != nil {
		return nil, "", err
	}
	if force && own.sound() && len(disks) > 0 && !slices.ContainsFunc(disks, (*state).sound) {
		v.config.Log.Warn("only this voter's disk is sound; etcd has no quorum until a voter whose disk is empty or damaged starts with --recover-catalog too")
	}
	s, err = choose(append(disks, own), len(v.names), force)
	if errors.Is(err, errAllEmpty) && (v.id == 1 || force) {
		s, err = genesis(v.folder.path, len(v.names))
		return s, "nothing", err
	}
	if err == nil && s.Voters != len(v.names) {
		v.config.Log.Info("taking over the state of a lone voter", "voters", v.names)
		s, err = withVoters(v.folder.path, s, len(v.names))
	}
	return s, "the disks", err
}

var errAllEmpty = errors.New("every disk is empty; waiting for the first voter to found the cluster")

// choose returns the state to start from, given the disks that could be read:
// all of them, unless force is set, and this voter's last.
func choose(disks []*state, voters int, force bool) (*state, error) {
	var damage error
	copies := map[uint64]int{} // by cluster
	for _, disk := range disks {
		if disk.Damage != "" {
			damage = errors.Join(damage, errors.New(disk.Damage))
		}
		if !disk.empty() {
			copies[disk.Cluster]++
		}
	}
	// A disk from another cluster is outvoted.
	candidates := slices.DeleteFunc(slices.Clone(disks), func(s *state) bool {
		return s.empty() || len(copies) == 2 && len(disks) == 3 && copies[s.Cluster] == 1 && !slices.ContainsFunc(disks, (*state).empty)
	})
	if len(candidates) == 0 && (damage == nil || force) {
		return nil, errAllEmpty
	}
	best, sound := state{}, 0
	if len(candidates) > 0 {
		best = *slices.MaxFunc(candidates, compareLogs)
	}
	for _, disk := range candidates {
		best.Term = max(best.Term, disk.Term)
		if disk.Damage == "" && disk.Cluster == best.Cluster {
			sound++
		}
	}
	newborn := best.lastIndex() == genesisIndex && sound == len(candidates) && damage == nil
	grows := best.Voters < voters && len(candidates) == 1 && damage == nil
	switch {
	case best.Voters > voters:
		return nil, stuckError{fmt.Errorf("the cluster has %d voters, not %d; name as many as before", best.Voters, voters)}
	case force:
		best.Term += forcedTerms
	case grows && !disks[len(disks)-1].empty():
		return nil, errors.New("waiting for the two new voters to copy this one's disk")
	case sound > voters/2 || newborn || grows:
	case voters == 1:
		return nil, stuckError{fmt.Errorf("the only voter's disk is damaged (%w); restore it, or start with --recover-catalog to keep what is readable", damage)}
	default:
		return nil, errors.Join(errors.New("two of the three voters' disks are empty or damaged, so confirmed writes may be lost; "+
			"restore one, or restart a voter whose disk is empty or damaged with --recover-catalog"), damage)
	}
	if voters == 1 {
		// A term of its own for each run lets clients tell runs apart, even
		// two that started from the same disk.
		best.Term += rand.Uint64N(forcedTerms)
	}
	return &best, nil
}
