package catalog

import (
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// auditInterval keeps pacedNodes to 400 reads a second, which etcd answers in batches.
	auditInterval = 2 * time.Second
	pacedNodes    = 800
	// stallTime is how long a watch may take to deliver a command that its server has.
	stallTime = 2 * maxPatience
)

// spaced stretches the interval of a read that every node makes, so that a fleet at rest asks no more of etcd than pacedNodes would.
func (c *Catalog) spaced(interval time.Duration) time.Duration {
	return interval * time.Duration(max(pacedNodes, len(c.View().Members))) / pacedNodes
}

// audit returns when the session no longer keeps the cache current. A server whose disk
// hangs still answers probes, from its past, and its watches merely fall silent. It cannot
// answer a linearizable read, which then ends the session.
func (c *Catalog) audit(s *session) error {
	var due int64 // a revision that the watch has yet to deliver
	var since time.Time
	for poll.Sleep(s.lifetime, c.spaced(auditInterval)) {
		response, err := s.measure(gets(lastCommandKey, joinTokenKey))
		if err != nil { // a new term, or the session's end
			continue
		}
		r := readingOf(response, lastCommandKey, joinTokenKey)
		if err := c.checkJoinToken(r); err != nil {
			return err
		}
		if reached, _ := c.cache.revision(&c.cache.fleet); reached >= due || !c.following.Load() {
			due, since = r.get(lastCommandKey).GetModRevision(), time.Now()
		} else if time.Since(since) > stallTime {
			return errors.New("its watch has stalled")
		}
	}
	return nil
}

// measure makes a linearizable read, and notes how long it took.
func (s *session) measure(reads []clientv3.Op) (*clientv3.TxnResponse, error) {
	began := time.Now()
	response, err := s.commit(s.lifetime, nil, reads, nil)
	if err == nil {
		s.readTime.Store(int64(time.Since(began)))
	}
	return response, err
}

// ReadTime is how long etcd last took to answer a read, or zero while it is away.
// Through a follower that is three round trips, which may be between continents.
func (c *Catalog) ReadTime() time.Duration {
	if s, _ := c.current.get(); s != nil {
		return time.Duration(s.readTime.Load())
	}
	return 0
}
