package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A Command is an operator's request for one change. It may reach the catalog
// late, or twice and through different nodes, so it says when it was given and
// which one it is. The zero value stands for a command that is given now.
type Command struct {
	// ID is the same in every copy. Only the first copy to arrive takes effect,
	// and the others report success.
	ID string
	// Since is what Begin returned before the first copy was sent. The command is
	// refused if another has changed the same thing after that.
	Since int64
}

// Reasons to refuse a late command. Both are final: no copy of it takes effect
// afterwards.
var (
	ErrOvertaken = errors.New("was changed after this command began, so this one changed nothing; run it again if it is still wanted")
	ErrExpired   = errors.New("this command began too long ago to tell whether it has taken effect; look, and run it again if need be")
)

// commandKeysKept bounds what is remembered of commands, at two or three keys each.
const commandKeysKept = 4096

// Begin returns the Since of a command that is given now, and brings View up to
// date with every command that was confirmed, and every node that joined, before the call.
func (c *Catalog) Begin(ctx context.Context) (since int64, err error) {
	newestMember := clientv3.OpGet(membersPrefix, clientv3.WithLastRev()...)
	response, err := c.commit(ctx, nil, append(gets(lastCommandKey), newestMember), nil)
	if err != nil {
		return 0, err
	}
	r := readingOf(response, lastCommandKey, membersPrefix)
	return r.revision, c.AwaitFleet(ctx, max(r.lastFleetChange(), r.get(membersPrefix).GetModRevision()))
}

// Complete fills in what a command lacks, as for one that is given now.
func (c *Catalog) Complete(ctx context.Context, cmd Command) (_ Command, err error) {
	if cmd.ID = cmp.Or(cmd.ID, newID()); cmd.Since == 0 {
		cmd.Since, err = c.Begin(ctx)
	}
	return cmd, errors.Join(err, checkSegment("a command's ID", cmd.ID))
}

// Applied reports whether a copy of the command has taken effect.
func (c *Catalog) Applied(ctx context.Context, cmd Command) (bool, error) {
	r, err := c.read(ctx, commandKey(cmd.ID))
	return err == nil && r.get(commandKey(cmd.ID)) != nil, err
}

// A change is what a command does.
type change struct {
	what string // names the subject in an error
	// subjects are keys that every command which changes the same thing writes,
	// even if it finds nothing to do. A record's own revision would not serve:
	// repairs and burnt rights move it, and a deleted record has none.
	subjects []string
	// yieldsTo are further keys and prefixes whose change refuses the command.
	yieldsTo []string
	// reads are the keys that decide looks at. If lastCommandKey is among them, it
	// may also rely on View for whatever only commands change. So it may for what hostClaimsKey or secretDeletionsKey marks.
	reads  []string
	decide decision // it need not recognise its own earlier write
}

// apply carries out a command at most once, and never after a later one.
func (c *Catalog) apply(ctx context.Context, cmd Command, ch change) error {
	cmd, err := c.Complete(ctx, cmd)
	if err != nil {
		return err
	}
	defer c.wroteReceipt()
	receipt, rivals := commandKey(cmd.ID), slices.Concat(ch.subjects, ch.yieldsTo)
	later := func(record *mvccpb.KeyValue) bool { return record.ModRevision > cmd.Since }
	return c.updateFleet(ctx, slices.Concat(ch.reads, rivals, []string{receipt, forgottenKey}), func(r *reading) ([]clientv3.Op, error) {
		switch {
		case r.get(receipt) != nil:
			return nil, nil
		case cmd.Since < r.number(forgottenKey):
			return nil, ErrExpired
		case slices.ContainsFunc(rivals, func(key string) bool { return slices.ContainsFunc(r.records[key], later) }):
			return nil, fmt.Errorf("%s %w", ch.what, ErrOvertaken)
		}
		for _, key := range []string{lastCommandKey, hostClaimsKey, secretDeletionsKey} {
			if err := c.AwaitFleet(ctx, r.get(key).GetModRevision()); err != nil {
				return nil, err
			}
		}
		writes, err := ch.decide(r)
		if err != nil {
			return nil, err
		}
		for _, key := range slices.Concat(ch.subjects, []string{receipt, lastCommandKey}) {
			writes = append(writes, put(key, cmd.ID))
		}
		return append(writes, auditWrites(ctx)...), nil
	})
}

// forgetOldCommands deletes all but the newest keys that commands have left, once they
// are enough for a page of the history. It first writes that page, and moves forgottenKey
// past them, which refuses any command that they would have.
func (c *Catalog) forgetOldCommands(keep int) error {
	ctx, cancel := context.WithTimeout(c.lifetime, time.Minute)
	defer cancel()
	all, err := c.allButNewest(ctx, commandsRoot, 0)
	if err != nil || len(all) <= keep+keep/8 {
		return err
	}
	last := all[max(keep, len(all)-commandKeysKept)].ModRevision
	old := slices.DeleteFunc(all, func(record *mvccpb.KeyValue) bool { return record.ModRevision > last })
	_, err = c.update(ctx, []string{forgottenKey}, func(r *reading) ([]clientv3.Op, error) {
		if r.number(forgottenKey) >= last {
			return nil, nil
		}
		return []clientv3.Op{put(forgottenKey, last), put(pageKey(last), pageOf(old, r.number(forgottenKey)))}, nil
	})
	if err != nil {
		return err
	}
	pages, err := c.allButNewest(ctx, historyPrefix, pagesKept)
	if err != nil {
		return err
	}
	return c.deleteUnchanged(ctx, append(old, pages...))
}
