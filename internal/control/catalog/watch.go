package catalog

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/control/catalog/voter"
)

// follow feeds the cache from a session until that fails.
func (c *Catalog) follow(s *session) error {
	// Registering first also means that a fleet which starts together reads most
	// members in one answer, and not as one event each.
	select {
	case <-c.registered:
	case <-s.lifetime.Done():
		return nil
	}
	stream, err := etcdserverpb.NewWatchClient(s.conn).Watch(s.lifetime)
	if err != nil {
		return err
	}
	w := watcher{catalog: c, session: s, stream: stream, sections: map[int64]*section{}}
	// Both are read afresh. A resumed watch could miss a deletion at a compacted
	// revision, or all that a recovered catalog has written at revisions used before.
	for _, section := range []*section{&c.cache.rights, &c.cache.fleet} {
		if err := w.watch(section); err != nil {
			return err
		}
	}
	c.following.Store(true)
	for {
		if err := w.receive(); err != nil {
			return err
		}
	}
}

// A watcher runs the cache's watches on one stream.
type watcher struct {
	catalog  *Catalog
	session  *session
	stream   etcdserverpb.Watch_WatchClient
	sections map[int64]*section // by watch ID
	lastID   int64
}

// watch reads a section, and asks for the changes from there on.
func (w *watcher) watch(s *section) error {
	// A large fleet's records may take a while; the probe guards this wait.
	ctx, cancel := context.WithTimeout(w.session.lifetime, 10*maxPatience)
	defer cancel()
	seen := w.catalog.current.furthest() // which peers may have moved on since the session began
	response, err := w.session.kv.Get(ctx, s.prefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	if err := w.session.checkRecords((*etcdserverpb.RangeResponse)(response)); err != nil {
		return err
	}
	if seen.AheadOf(position(response.Header)) {
		return voter.ErrRolledBack
	}
	w.catalog.current.observe(response.Header)
	w.catalog.cache.replace(s, response.Header.Revision, response.Kvs)
	w.lastID++
	w.sections[w.lastID] = s
	return w.stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{
			WatchId:  w.lastID,
			Key:      []byte(s.prefix),
			RangeEnd: []byte(clientv3.GetPrefixRangeEnd(s.prefix)),
			// Not the next revision: etcd 3.4 drops its deletions, unnoticed, if it is compacted meanwhile.
			StartRevision: response.Header.Revision,
		},
	}})
}

func (w *watcher) receive() error {
	response, err := w.stream.Recv()
	if err != nil {
		return err
	}
	if err := w.session.checkRecords(response); err != nil {
		return err
	}
	s := w.sections[response.WatchId]
	switch {
	case s != nil && response.CompactRevision != 0:
		delete(w.sections, response.WatchId)
		return w.watch(s)
	case response.Canceled:
		return fmt.Errorf("the server ended a watch: %s", response.CancelReason)
	case s != nil && len(response.Events) > 0:
		w.catalog.current.observe(response.Header)
		w.catalog.cache.apply(s, response.Events)
	}
	return nil
}
