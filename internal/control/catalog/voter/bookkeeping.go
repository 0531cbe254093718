package voter

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// etcd reads its own records only when it starts. Rot in them would pass into a checkpoint,
// and from there to the other voters. They have no checksums, but what they must say is known.

// checkBookkeeping also returns the revision up to which the database claims to be compacted.
func checkBookkeeping(tx backend.UnsafeReader, voters int) (compacted int64, err error) {
	defer catch(&err)
	if !slices.Equal(schema.UnsafeConfStateFromBackend(panickingLogger(), tx).GetVoters(), confState(voters).Voters) {
		return 0, errors.New("its list of voters has changed")
	}
	var listed uint64
	err = tx.UnsafeForEach(schema.Members, func(key, value []byte) error {
		var m membership.Member
		if listed++; json.Unmarshal(value, &m) != nil || string(key) != m.ID.String() || m.ID > types.ID(voters) ||
			!slices.Equal(m.PeerURLs, []string{"unix://" + raftSocket(uint64(m.ID))}) {
			return fmt.Errorf("the record of member %q has changed", key)
		}
		return nil
	})
	if err == nil && listed != uint64(voters) {
		err = fmt.Errorf("it lists %d members", listed)
	}
	for _, unused := range []backend.Bucket{schema.MembersRemoved, schema.Lease} {
		err = errors.Join(err, tx.UnsafeForEach(unused, func(_, _ []byte) error { return fmt.Errorf("%s has a record", unused) }))
	}
	err = errors.Join(err, tx.UnsafeForEach(schema.Alarm, func(key, _ []byte) error {
		var alarm etcdserverpb.AlarmMember
		if proto.Unmarshal(key, &alarm) != nil || alarm.Alarm != etcdserverpb.AlarmType_NOSPACE || alarm.MemberID > uint64(voters) {
			return errors.New("an alarm has changed")
		}
		return nil
	}))
	scheduled, _ := mvcc.UnsafeReadScheduledCompact(tx)
	finished, _ := mvcc.UnsafeReadFinishedCompact(tx)
	return max(scheduled, finished), err
}
