package catalog

import (
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/control/catalog/voter"
)

// A lone voter has no other disk to check its own against, and its node's note may be
// as old as that disk. So after each of its starts, no node uses the catalog until the
// other members have found in it all that they had seen, and have vouched for it. If the
// voter is in doubt of its disk that takes all of them, since any may be the one that
// knows better. Otherwise half will do, against a copy that has run on another machine.
// Each start has a raft term of its own.

// checkVouchers vouches for a catalog to which this node has no objection, and fails
// unless enough others have, or an operator has accepted it.
func (c *Catalog) checkVouchers(s *session, accepted bool) error {
	if !s.lone {
		return nil
	}
	keys := []string{voter.DoubtKey, vouchedKey, vouchesPrefix, membersPrefix}
	response, err := s.commit(s.lifetime, nil, gets(keys...), nil)
	if err != nil {
		return err
	}
	r, term := readingOf(response, keys...), int64(response.Header.RaftTerm)
	inDoubt := r.get(voter.DoubtKey) != nil
	// Only those count that have vouched before, and could again.
	terms := map[string]int64{}
	for _, record := range r.records[vouchesPrefix] {
		terms[strings.TrimPrefix(string(record.Key), vouchesPrefix)], _ = decodeJSON[int64](record)
	}
	var writes []clientv3.Op
	if c.voter == nil && terms[c.self.Name] != term {
		terms[c.self.Name] = term
		writes = append(writes, put(vouchKey(c.self.Name), term))
	}
	var vouched int
	var missing []string
	for _, m := range (fleetCopy{Records: r.records[membersPrefix]}).members() {
		if last, vouches := terms[m.Name]; last == term {
			vouched++
		} else if vouches && m.Format >= oldestFormat && (m.counts() || inDoubt) { // it may have come back since
			missing = append(missing, m.Name)
		}
	}
	// The voter's own process has seen every write since it was registered.
	enough := len(missing) == 0 || vouched >= len(missing) && !inDoubt || c.voter != nil && c.Registered() || accepted
	open := r.number(vouchedKey) == term && !inDoubt
	if enough && !open {
		writes = append(writes, put(vouchedKey, term), clientv3.OpDelete(voter.DoubtKey))
	}
	if len(writes) > 0 {
		if _, err := s.commit(s.lifetime, nil, writes, nil); err != nil {
			return err
		}
	}
	if enough || open {
		return nil
	}
	return fmt.Errorf("the only voter's disk could be an old one, so the other nodes must check it first; start %s, "+
		"or if they are gone for good, restart the voter once with --recover-catalog and then `forktree node remove` them",
		strings.Join(missing[:min(len(missing), 8)], ", "))
}
