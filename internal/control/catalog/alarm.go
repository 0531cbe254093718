package catalog

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// IsFull reports whether an external etcd says that its database has reached its quota. Voters make room by themselves.
func (c *Catalog) IsFull(ctx context.Context) bool {
	s, _ := c.current.get()
	if s == nil || len(c.voters) > 0 {
		return false
	}
	answer, _ := etcdserverpb.NewMaintenanceClient(s.conn).Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_GET}) // silence is no alarm
	return slices.ContainsFunc(answer.GetAlarms(), func(a *etcdserverpb.AlarmMember) bool { return a.Alarm == etcdserverpb.AlarmType_NOSPACE })
}
