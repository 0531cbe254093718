package voter

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// When a member's database reaches the quota, etcd raises an alarm and refuses every
// write until somebody has made room and cleared it. No operator can reach an embedded
// etcd, so each member does that itself.

const (
	alarmInterval = time.Second
	// reclaimPause spares a database that stays full from being rewritten all the time.
	reclaimPause    = 10 * time.Second
	reclaimPatience = time.Minute
)

// keepRoom runs in the child, and returns only on failure.
func (m *member) keepRoom() error {
	full := func(alarm *etcdserverpb.AlarmMember) bool { return alarm.Alarm == etcdserverpb.AlarmType_NOSPACE }
	for range time.Tick(alarmInterval) {
		if !slices.ContainsFunc(m.server.Alarms(), full) {
			continue
		}
		if err := m.reclaim(); err != nil {
			return fmt.Errorf("make room in the database: %w", err)
		}
		time.Sleep(reclaimPause)
	}
	return nil
}

// reclaim drops old versions, shrinks the file and clears the alarms. Requests that
// fail, for want of a quorum say, leave the alarms for the next try.
func (m *member) reclaim() error {
	ctx, cancel := context.WithTimeout(context.Background(), reclaimPatience)
	defer cancel()
	// It also fails if another member has asked for the same.
	_, _ = m.server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: m.server.KV().Rev(), Physical: true})
	m.scratchMu.Lock() // a copy that is being taken would hold up every request meanwhile
	err := m.server.Defragment()
	m.scratchMu.Unlock()
	if err != nil || m.server.Backend().Size() >= m.Quota {
		return err
	}
	// Those of the others too, which may be down. One that is still full raises its own again.
	for id := range uint64(m.Voters) {
		_, _ = m.server.Alarm(ctx, &etcdserverpb.AlarmRequest{
			Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: id + 1, Alarm: etcdserverpb.AlarmType_NOSPACE,
		})
	}
	return nil
}
