package voter

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// Raft's terms order the logs of one history, and say nothing across two. A new history begins when a catalog
// is founded, when an operator accepts a restore or forces a recovery, and when one voter becomes three. The
// catalog names the first two kinds itself: it lists the epochs that it has replaced, and last its own. A voter
// reads that list from each state, so voters and nodes go by one identity, and every disk has it.

// The catalog's records that a voter reads.
const (
	EpochsKey       = "/forktree/fleet/epochs"
	LastCommandKey  = "/forktree/fleet/command"
	FunctionsPrefix = "/forktree/fleet/functions/"
	MembersPrefix   = "/forktree/fleet/members/"
	CommandsPrefix  = "/forktree/commands/ids/"
)

// Unnamed is the epoch of a catalog that has none yet.
const Unnamed = "unnamed"

// A history is what a state's records say of the catalog that it belongs to.
type history struct {
	epochs []string // as far as they are known to be confirmed
	latest []string // the same, by the whole log

	used        bool // it has had a command, a function or an operator's word
	lastCommand string
	commands    map[string]bool
	members     map[string]int // their formats, by key
}

func (h *history) epoch() string {
	if len(h.epochs) == 0 {
		return Unnamed
	}
	return h.epochs[len(h.epochs)-1]
}

// continues reports whether s is of old's history, or of one that descends from it.
func (s *state) continues(old *state) bool {
	return s.Voters >= old.Voters && (slices.Contains(s.latest, old.epoch()) || s.Cluster == old.Cluster && len(old.epochs) == 0)
}

// includes reports whether s shows that it has all of old's commands.
func (s *state) includes(old *state) bool {
	return !old.used || s.Cluster == old.Cluster && (old.lastCommand == "" || s.commands[old.lastCommand])
}

// describe is for an operator who must choose between disks.
func (s *state) describe() string {
	if s.empty() && s.Damage == "" {
		return s.holder + " has an empty disk"
	} else if s.empty() {
		return s.holder + " has an unreadable disk"
	}
	return fmt.Sprintf("%s holds catalog %s (voters: %d, nodes: %d, recent commands: %d)", s.holder, s.epoch(), s.Voters, len(s.members), len(s.commands))
}

// readHistory fills in the state's history.
func (s *state) readHistory() error {
	if s.empty() {
		return nil
	}
	h := history{commands: map[string]bool{}, members: map[string]int{}}
	var epochsAt int64 // the least revision that their record can have
	err := viewDatabase(s.DB, func(tx *bbolt.Tx) error {
		records := tx.Bucket(schema.Key.Name())
		if records == nil { // etcd has never run on it
			return nil
		}
		return records.ForEach(func(_, stored []byte) error { // oldest first
			var record mvccpb.KeyValue
			err := proto.Unmarshal(stored, &record)
			if h.note(string(record.Key), record.Value); string(record.Key) == EpochsKey {
				epochsAt = record.ModRevision
			}
			return err
		})
	})
	if err != nil {
		return fmt.Errorf("read the catalog that %s holds: %w", s.holder, err)
	}
	h.epochs = h.latest
	for i, e := range s.Entries {
		var request etcdserverpb.InternalRaftRequest
		_ = proto.Unmarshal(e.Data, &request) // other entries hold no transaction
		txn := request.GetTxn()
		// Of the nodes that race to begin an epoch after the same reading, the first wins.
		if at := slices.IndexFunc(txn.GetCompare(), func(c *etcdserverpb.Compare) bool { return string(c.Key) == EpochsKey }); at >= 0 {
			read := txn.Compare[at].GetModRevision()
			if read < epochsAt {
				continue
			}
			epochsAt = read + 1
		}
		for _, op := range txn.GetSuccess() {
			h.note(string(op.GetRequestPut().GetKey()), op.GetRequestPut().GetValue())
		}
		if i < s.Confirmed {
			h.epochs = h.latest
		}
	}
	s.history = h
	return nil
}

// note takes a record that was written. One that cannot be decoded says nothing.
func (h *history) note(key string, value []byte) {
	switch {
	case key == EpochsKey:
		h.latest = nil
		_ = json.Unmarshal(value, &h.latest)
		h.used = h.used || len(h.latest) > 1
	case key == LastCommandKey:
		_ = json.Unmarshal(value, &h.lastCommand)
		h.used, h.commands[h.lastCommand] = true, true
	case strings.HasPrefix(key, FunctionsPrefix):
		h.used = true
	case strings.HasPrefix(key, CommandsPrefix):
		h.commands[strings.TrimPrefix(key, CommandsPrefix)] = true
	case strings.HasPrefix(key, MembersPrefix):
		var member struct{ Format int }
		_ = json.Unmarshal(value, &member)
		h.members[key] = member.Format
	}
}
