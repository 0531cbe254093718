package voter

import (
	"cmp"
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
//     anything this member ever promised.
//   - If they have none, it reads all three disks and takes the most advanced
//     log and the highest term. A confirmed write is on two disks, so one may
//     be empty, old or corrupt.
//
// Either way, only a state of the same history, or of one that descends from it, replaces a
// catalog that was used (history.go). If it may lack any command, the old one is set aside.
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
)

// A stuckError will not go away without an operator.
type stuckError struct{ error }

// recoverAndStart returns nil once the member runs.
func (v *Voter) recoverAndStart(force bool) error {
	began, nextLog := time.Now(), 3*time.Second
	for v.lifetime.Err() == nil {
		waited := time.Since(began)
		s, source, err := v.recoverOnce(force && (waited > forcedWait || len(v.names) == 1))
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

// recoverOnce returns the state that the member now runs on, and where that came from.
func (v *Voter) recoverOnce(force bool) (s *state, source string, err error) {
	s, disks, err := v.askOthers(force)
	if err != nil {
		return nil, "", err
	}
	own, err := v.readDisk()
	if err != nil {
		return nil, "", err
	}
	own.holder = v.config.Name
	if err := own.readHistory(); err != nil {
		return nil, "", err
	}
	if disks = append(disks, own); s != nil {
		source, disks = "a quorum", append(disks, s)
	} else {
		s, source, err = v.fromDisks(disks, force)
	}
	if err == nil && own.used && !s.continues(own) {
		err = rivals(disks)
	}
	if errors.As(err, new(rivals)) && own.used && v.config.AcceptLoss == own.epoch() {
		err = errors.Join(err, v.giveUp(own))
	}
	if err != nil {
		return nil, "", err
	}
	return s, source, v.install(s, own)
}

// askOthers returns the state of the other voters' quorum, or if they have none, their disks.
func (v *Voter) askOthers(force bool) (committed *state, disks []*state, err error) {
	others, missing := v.pollOthers()
	if len(others) < 2 || !others[0].Running || !others[1].Running {
		v.electingSince = time.Time{}
	} else if donor := others[rand.N(2)]; donor.HasLeader { // not always the same one, in case its link or its disk is bad
		v.electingSince = time.Time{}
		committed, err = v.fetch(donor.name, askCommitted)
		return committed, nil, err
	} else if v.electingSince = cmp.Or(v.electingSince, time.Now()); time.Since(v.electingSince) < leaderlessWait {
		return nil, nil, errors.New("the other voters have no leader yet")
	}
	if errors.Is(missing, errOtherVoters) && !force { // as on the way from one voter to three, where no flag is needed
		return nil, nil, missing
	}
	if missing != nil && (!force || len(others) == 0) {
		return nil, nil, fmt.Errorf("a voter needs both others to check its disk against; start them, on new machines if need be, "+
			"or only if one is gone for good, restart this one with --recover-catalog, which may lose confirmed writes: %w", missing)
	}
	// Reading restarts their members. A voter that then cannot start must not keep them from ever electing a leader.
	v.electingSince = time.Time{}
	for _, other := range others {
		disk, err := v.fetch(other.name, askDisk)
		if err != nil {
			return nil, nil, err
		}
		disks = append(disks, disk)
	}
	return nil, disks, nil
}

// fromDisks makes the state to start from out of the disks, of which this voter's is the last.
func (v *Voter) fromDisks(disks []*state, force bool) (s *state, source string, err error) {
	others, own := disks[:len(disks)-1], disks[len(disks)-1]
	if force && own.sound() && len(others) > 0 && !slices.ContainsFunc(others, func(s *state) bool { return s.sound() && s.Cluster == own.Cluster }) {
		v.config.Log.Warn("only this voter's disk is sound; etcd has no quorum until a voter whose disk is empty or damaged starts with --recover-catalog too")
	}
	if force && own.empty() && own.Damage != "" && !slices.ContainsFunc(others, func(s *state) bool { return s.used }) {
		if salvaged, err := salvage(v.folder.current()); err != nil {
			v.config.Log.Warn("nothing of the catalog on this voter's disk can be read", "err", err)
		} else {
			salvaged.holder, salvaged.Damage = own.holder, own.Damage
			*own = *salvaged
		}
	}
	s, err = choose(disks, len(v.names), force)
	if errors.Is(err, errAllEmpty) && (v.id == 1 || force && v.isTurnToFound()) {
		s, err = genesis(v.folder.path, len(v.names))
		return s, "nothing", err
	}
	if err == nil && s.Voters != len(v.names) {
		v.config.Log.Info("taking over the state of a lone voter", "voters", v.names)
		s, err = withVoters(v.folder.path, s, len(v.names))
	}
	return s, "the disks", err
}

// isTurnToFound lets the voters before this one go first. Two that were forced together would each found a catalog, and have no quorum.
func (v *Voter) isTurnToFound() bool {
	v.emptySince = cmp.Or(v.emptySince, time.Now())
	return time.Since(v.emptySince) > time.Duration(v.id-1)*forcedWait
}
