package voter

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/sys/durable"
)

// This file converts between a state and etcd's own files; log.go reads the log.

// genesisIndex is the last index of a cluster in which nothing has happened.
const genesisIndex = 1

func confState(voters int) *raftpb.ConfState {
	conf := &raftpb.ConfState{AutoLeave: new(false)}
	for id := range uint64(voters) {
		conf.Voters = append(conf.Voters, id+1)
	}
	return conf
}

// genesis returns the state of a new cluster. It uses dir for scratch.
func genesis(dir string, voters int) (*state, error) {
	return withVoters(dir, &state{Cluster: rand.Uint64() | 1, Term: 1, DBIndex: genesisIndex, DBTerm: 1}, voters)
}

// withVoters returns a state whose database, which may be empty, lists that many members. It uses dir for scratch.
func withVoters(dir string, s *state, voters int) (_ *state, err error) {
	defer catch(&err) // etcd's storage panics on a full disk
	path := filepath.Join(dir, "genesis.db")
	defer os.Remove(path)
	if err := os.WriteFile(path, s.DB, 0o600); err != nil {
		return nil, err
	}
	log := panickingLogger()
	config := backend.DefaultBackendConfig(log)
	config.Path, config.MmapSize = path, 1<<20
	db := backend.New(config)
	members := schema.NewMembershipBackend(log, db)
	members.MustCreateBackendBuckets()
	for _, id := range confState(voters).Voters {
		members.MustSaveMemberToBackend(&membership.Member{
			ID:             types.ID(id),
			RaftAttributes: membership.RaftAttributes{PeerURLs: []string{"unix://" + raftSocket(id)}},
		})
	}
	tx := db.BatchTx()
	tx.LockOutsideApply()
	schema.UnsafeCreateMetaBucket(tx)
	schema.UnsafeUpdateConsistentIndexForce(tx, s.DBIndex, s.DBTerm)
	schema.MustUnsafeSaveConfStateToBackend(log, tx, confState(voters))
	tx.Unlock()
	next, err := capture(db, dir, s.Cluster, voters)
	if err := errors.Join(err, db.Close()); err != nil {
		return nil, err
	}
	next.Term, next.Entries, next.Confirmed, next.history = s.Term, s.Entries, s.Confirmed, s.history
	return next, nil
}

// capture copies a live database. It uses dir for scratch.
func capture(db backend.Backend, dir string, cluster uint64, voters int) (*state, error) {
	var content bytes.Buffer
	snapshot := db.Snapshot()
	content.Grow(int(snapshot.Size()))
	_, err := snapshot.WriteTo(&content)
	if err := errors.Join(err, snapshot.Close()); err != nil {
		return nil, err
	}
	return stateOf(content.Bytes(), dir, cluster, voters)
}

// stateOf asks a database which entry it ends with. It uses dir for scratch.
func stateOf(db []byte, dir string, cluster uint64, voters int) (*state, error) {
	path := filepath.Join(dir, "capture.db")
	defer os.Remove(path)
	if err := os.WriteFile(path, db, 0o600); err != nil {
		return nil, err
	}
	copied, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return nil, err
	}
	defer copied.Close()
	s := &state{Cluster: cluster, Voters: voters, DB: db}
	return s, copied.View(func(tx *bbolt.Tx) error {
		s.readPosition(tx)
		return nil
	})
}

func (s *state) readPosition(tx *bbolt.Tx) {
	meta := tx.Bucket(schema.Meta.Name())
	s.DBIndex = binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
	s.DBTerm = binary.BigEndian.Uint64(meta.Get(schema.MetaTermKeyName))
	s.Term = s.DBTerm
}

// viewDatabase reads a database, which may be damaged. It needs no room on any disk.
func viewDatabase(db []byte, read func(*bbolt.Tx) error) (err error) {
	defer catch(&err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	fd, err := unix.MemfdCreate("catalog", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), "catalog")
	defer file.Close()
	if _, err := file.Write(db); err != nil {
		return err
	}
	opened, err := bbolt.Open(file.Name(), 0, &bbolt.Options{
		ReadOnly: true, OpenFile: func(string, int, os.FileMode) (*os.File, error) { return file, nil },
	})
	if err != nil {
		return err
	}
	defer opened.Close()
	return opened.View(read)
}

// writeMember writes the files from which etcd restarts as member id.
func writeMember(data string, s *state, id uint64) (err error) {
	defer catch(&err)
	if err := os.MkdirAll(datadir.ToSnapDir(data), 0o700); err != nil {
		return err
	}
	if err := durable.WriteFile(datadir.ToBackendFileName(data), s.DB); err != nil {
		return err
	}
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: &id, ClusterID: &s.Cluster})
	if err != nil {
		return err
	}
	log, err := wal.Create(panickingLogger(), datadir.ToWALDir(data), metadata)
	if err != nil {
		return err
	}
	entries := make([]*raftpb.Entry, len(s.Entries))
	for i, e := range s.Entries {
		entries[i] = &raftpb.Entry{Index: new(s.DBIndex + 1 + uint64(i)), Term: &e.Term, Type: raftpb.EntryNormal.Enum(), Data: e.Data}
	}
	// The member may have voted in this term and forgotten for whom. A vote for
	// itself keeps it from voting twice.
	hard := &raftpb.HardState{Term: &s.Term, Vote: &id, Commit: new(s.DBIndex + uint64(s.Confirmed))}
	base := &walpb.Snapshot{Index: &s.DBIndex, Term: &s.DBTerm, ConfState: confState(s.Voters)}
	return errors.Join(log.SaveSnapshot(base), log.Save(hard, entries), log.Close())
}

// panickingLogger is silent, and turns etcd's exits into panics for catch.
func panickingLogger() *zap.Logger {
	return zap.NewNop().WithOptions(zap.WithFatalHook(zapcore.WriteThenPanic))
}

func catch(err *error) {
	if reason := recover(); reason != nil {
		*err = fmt.Errorf("%v", reason)
	}
}
