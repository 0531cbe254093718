package catalog

import (
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/control/catalog/voter"
)

// A node acts only on the catalog that it has known, and only if that has kept all
// that the node saw of it. etcd cannot vouch for this: an empty one can have the same
// cluster ID, and a restored one gives out the same revisions again.
//
// So a catalog has an epoch, a random name that it gets when it is founded. Within an
// epoch, the receipt of the last command that a node saw, or later its digest, shows that
// the history up to that command is the same. An operator who accepts a loss begins a new
// epoch, and the catalog lists the old one, which lets every node that knew that one follow.

// unnamed is the epoch of a catalog or a data folder from before there were epochs.
const unnamed = voter.Unnamed

const maxEpochs = 64

// A lineage is the epochs that a catalog has replaced, and last its own.
type lineage []string

func (l lineage) current() string {
	if len(l) == 0 {
		return unnamed
	}
	return l[len(l)-1]
}

// continues reports whether l may be the very catalog that known is.
func (l lineage) continues(known lineage) bool {
	return len(known) == 0 || l.current() == known.current()
}

// replaces reports whether an operator has put l in the place of known.
func (l lineage) replaces(known lineage) bool {
	return l.current() != known.current() && slices.Contains(l, known.current())
}

// begin returns the lineage of a new epoch, which replaces both l and known.
func (l lineage) begin(epoch string, known lineage) lineage {
	next := slices.Clone(l)
	if len(l) == 0 && len(known) > 0 {
		next = lineage{unnamed}
	}
	next = slices.DeleteFunc(next, func(old string) bool { return old == known.current() })
	next = append(next, known.current(), epoch)
	return next[max(0, len(next)-maxEpochs):]
}

// A mark is a command, and the revision at which it took effect.
type mark struct {
	ID       string `json:"id"`
	Revision int64  `json:"revision"`
}

// A past is what a node knows of its catalog's history.
type past struct {
	Revision int64
	Epochs   lineage
	Commands []mark

	running bool // this process has acted on it
	hasData bool // the node stores snapshots
}

// A finding is what one reading of etcd says about a past.
type finding struct {
	revision  int64
	epochs    lineage
	receipts  map[string]int64 // the revisions of the past's commands, by ID, also those that only a page has
	forgotten int64
	// blank says that the catalog has never heard of this node, nor of any function.
	blank bool
}

// objection says why the node must not go on with the catalog that it found.
func (p past) objection(f finding) error {
	replaced := f.epochs.replaces(p.Epochs)
	lacks := f.revision < p.Revision || slices.ContainsFunc(p.Commands, func(m mark) bool { return f.receipts[m.ID] != m.Revision })
	var problem string
	switch {
	case replaced && p.running && lacks:
		return errReplaced
	case replaced:
		return nil
	case !f.epochs.continues(p.Epochs), len(p.Epochs) == 0 && f.blank && (p.hasData || p.Revision > 0):
		problem = "it is empty, or is not the one that this node's data belongs to"
	case lacks && len(p.Commands) > 0 && f.forgotten >= p.Commands[0].Revision:
		problem = "it is older than the one that this node knew, or no longer shows what it knew, after half a million commands or an upgrade"
	case lacks:
		problem = "it is older than the one that this node knew"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s, so nothing here is served or deleted; check --etcd, --voter and --join, and etcd's disk, "+
		"or to give up what is missing, start this node once with --accept-catalog-loss=%s", ErrRolledBack, problem, p.Epochs.current())
}

var errReplaced = fmt.Errorf("%w, and an operator has accepted that; restart the node to follow the catalog as it now is", ErrRolledBack)

// past is what the cache shows, or until that is loaded, what the disk remembers.
func (c *Catalog) past() past {
	if p, loaded := c.cache.past(); loaded {
		return p
	}
	return c.before
}

// vet is a session's first request. It fails with ErrRolledBack unless the node may
// use this catalog, and writes nothing to one that it may not.
func (c *Catalog) vet(s *session) (*clientv3.TxnResponse, error) {
	for {
		known := c.past()
		keys := []string{epochsKey, forgottenKey, joinTokenKey, holderKey(c.self.Name)}
		ops := []clientv3.Op{clientv3.OpGet(functionsPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())}
		for _, m := range known.Commands {
			keys, ops = append(keys, commandKey(m.ID)), append(ops, getPage(m))
		}
		response, err := s.measure(append(ops, gets(keys...)...))
		if err != nil {
			return nil, err
		}
		r := readingOf(response, keys...)
		if s.lone && r.get(holderKey(c.self.Name)) == nil {
			if err := c.checkLoneVoter(s.lifetime); err != nil {
				return nil, err
			}
		}
		found := finding{revision: r.revision, forgotten: r.number(forgottenKey), receipts: map[string]int64{}}
		found.epochs, _ = decodeJSON[lineage](r.get(epochsKey)) // none if the key is absent
		found.blank = r.get(holderKey(c.self.Name)) == nil && response.Responses[0].GetResponseRange().GetCount() == 0
		for i, m := range known.Commands {
			found.receipts[m.ID] = r.get(commandKey(m.ID)).GetModRevision()
			for _, record := range response.Responses[1+i].GetResponseRange().GetKvs() {
				if p, _ := decodeJSON[page](record); p.has(m) { // an unreadable page has nothing
					found.receipts[m.ID] = m.Revision
				}
			}
		}

		var next lineage
		objection := known.objection(found)
		// The word counts even if this node has lost nothing: others may have, and it is then spent.
		accepts := c.recovers || c.acceptsLoss && !found.epochs.replaces(known.Epochs)
		accepts = accepts && !known.running && !slices.Contains(found.epochs, c.newEpoch)
		switch {
		case objection != nil && !accepts:
			return nil, objection
		case c.joinTokens.isNewTo(r):
			if err := c.recordJoinToken(s, r, accepts); err != nil {
				return nil, err
			}
			continue
		case accepts:
			next = found.epochs.begin(c.newEpoch, known.Epochs)
		case len(found.epochs) == 0:
			next = lineage{c.newEpoch}
		default:
			return response, c.checkVouchers(s, !known.running && slices.Contains(found.epochs, c.newEpoch))
		}
		if err := c.beginEpoch(s, r, next); err != nil {
			return nil, err
		}
	}
}

// beginEpoch does nothing if another node has begun one since the reading.
func (c *Catalog) beginEpoch(s *session, r *reading, next lineage) error {
	// Voters tell from this condition which entry of a log has won.
	response, err := s.commit(s.lifetime, r.unchanged([]string{epochsKey}), []clientv3.Op{put(epochsKey, next)}, nil)
	if err == nil && response.Succeeded && len(next) > 1 {
		c.log.Warn("accepted the catalog as it is; every node will follow it, and set aside the snapshots of the one that it knew", "epoch", next.current())
	}
	return err
}

// past reports false until the fleet's records have been loaded.
func (c *cache) past() (p past, loaded bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return past{Revision: c.fleet.changedAt, Epochs: c.epochs(), Commands: c.commands(), running: true}, c.fleet.revision > 0
}

// epochs is for a caller that holds mu.
func (c *cache) epochs() lineage {
	epochs, _ := decodeJSON[lineage](c.fleet.records[epochsKey]) // none if the key is absent
	return epochs
}

// commands returns the last command, and the last that etcd itself showed this node if
// peers have told it of others since. The caller holds mu.
func (c *cache) commands() []mark {
	marks := slices.Clone(c.firstHand)
	record := c.fleet.records[lastCommandKey]
	if id, err := decodeJSON[string](record); err == nil {
		marks = append(marks, mark{id, record.ModRevision})
	}
	return slices.Compact(marks)
}
