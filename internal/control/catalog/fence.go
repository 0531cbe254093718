package catalog

import (
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// ErrFenced refuses a publish because one of its nodes may have removed its
// copy. Nothing was written; the caller may make sure of the copies and repeat.
var ErrFenced = errors.New("a node has removed unused snapshots since it stored this one")

// FenceCopies withdraws this node's word for every copy that is not published
// yet: PublishSince can no longer count the node, from any earlier revision.
// It returns the functions as they are at the fence.
func (c *Catalog) FenceCopies(ctx context.Context) ([]Function, error) {
	// A second or late fence only makes a deploy ask again. But the list must be
	// that of the catalog which this process has joined.
	holder := holderKey(c.self.Name)
	joined := []clientv3.Cmp{clientv3.Compare(clientv3.Value(holder), "=", storedForm(holder, c.holder))}
	fence := []clientv3.Op{put(fenceKey(c.self.Name), true)}
	response, err := c.commit(ctx, joined, append(fence, gets(functionsPrefix)...), nil)
	if err != nil {
		return nil, err
	}
	if !response.Succeeded {
		return nil, ErrRemoved
	}
	var functions []Function
	for _, record := range readingOf(response, functionsPrefix).records[functionsPrefix] {
		f, err := decodeFunction(record)
		if err != nil {
			return nil, err
		}
		if !f.Deleted {
			functions = append(functions, f)
		}
	}
	return functions, nil
}
