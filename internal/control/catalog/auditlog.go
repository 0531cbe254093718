package catalog

import (
	"context"
	"fmt"
	"path"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/control/audit"
)

// auditPage is how many of the audit log's records are read at once.
const auditPage = 1000

func auditPrefix(pool audit.Pool) string { return root + "audit/" + string(pool) + "/" }

// auditKey differs between a call's stages, so that a write which arrives late or twice undoes nothing.
func auditKey(e audit.Entry, outcome audit.Outcome) string {
	return fmt.Sprintf("%s%s/%s/%d", auditPrefix(e.Pool), e.ID, e.Token, outcome.Stage())
}

// auditWrites go into a command's own transaction, so that it cannot take effect without its entry.
func auditWrites(ctx context.Context) []clientv3.Op {
	e, ok := audit.FromContext(ctx)
	if !ok {
		return nil
	}
	e.Outcome = audit.Applied
	return []clientv3.Op{put(auditKey(e, e.Outcome), e)}
}

// AppendAudit stores entries, of which no two may be of one call, and keeps their pools within bounds.
func (c *Catalog) AppendAudit(ctx context.Context, entries []audit.Entry) error {
	var writes []clientv3.Op
	pools := map[audit.Pool]bool{}
	for _, e := range entries {
		pools[e.Pool] = true
		writes = append(writes, put(auditKey(e, e.Outcome), e))
		if e.Outcome == audit.Done || e.Outcome == audit.Failed {
			writes = append(writes, clientv3.OpDelete(auditKey(e, audit.Begun)))
		}
		if e.Outcome == audit.Done {
			writes = append(writes, clientv3.OpDelete(auditKey(e, audit.Applied)))
		}
	}
	counted := slices.DeleteFunc(slices.Clone(audit.Pools), func(pool audit.Pool) bool { return !pools[pool] })
	for _, pool := range counted {
		writes = append(writes, clientv3.OpGet(auditPrefix(pool), clientv3.WithPrefix(), clientv3.WithCountOnly()))
	}
	response, err := c.commit(ctx, nil, writes, nil)
	if err != nil {
		return err
	}
	for i, answer := range response.Responses[len(writes)-len(counted):] {
		if pool := counted[i]; answer.GetResponseRange().GetCount() > int64(pool.Kept()+pool.Kept()/10) {
			if err := c.trimAudit(ctx, pool); err != nil {
				c.log.Debug("old entries of the audit log stay for now", "err", err)
			}
		}
	}
	return nil
}

func (c *Catalog) trimAudit(ctx context.Context, pool audit.Pool) error {
	records, err := c.auditRecords(ctx, pool, clientv3.WithKeysOnly())
	if err != nil {
		return err
	}
	tokens := make([]string, len(records))
	for i, record := range records {
		tokens[i] = path.Base(path.Dir(string(record.Key)))
	}
	var old []*mvccpb.KeyValue
	for _, i := range audit.Excess(tokens, pool.Kept()) {
		old = append(old, records[i])
	}
	return c.deleteUnchanged(ctx, old)
}

// AuditEntries returns all that etcd has of the audit log, for audit.Merge.
func (c *Catalog) AuditEntries(ctx context.Context) (entries []audit.Entry, err error) {
	for _, pool := range audit.Pools {
		records, err := c.auditRecords(ctx, pool)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			e, err := decodeJSON[audit.Entry](record)
			if err != nil {
				return nil, fmt.Errorf("read %s: %w", record.Key, err)
			}
			entries = append(entries, e)
		}
	}
	return entries, nil
}

// auditRecords returns a pool's records, oldest first.
func (c *Catalog) auditRecords(ctx context.Context, pool audit.Pool, options ...clientv3.OpOption) (records []*mvccpb.KeyValue, _ error) {
	from := auditPrefix(pool)
	options = append(options, clientv3.WithRange(clientv3.GetPrefixRangeEnd(from)), clientv3.WithLimit(auditPage))
	for {
		response, err := c.commit(ctx, nil, []clientv3.Op{clientv3.OpGet(from, options...)}, nil)
		if err != nil {
			return nil, err
		}
		page := response.Responses[0].GetResponseRange()
		records = append(records, page.GetKvs()...)
		if !page.GetMore() {
			return records, nil
		}
		from = string(records[len(records)-1].Key) + "\x00"
	}
}
