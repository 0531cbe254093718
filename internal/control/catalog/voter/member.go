package voter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
)

// This file is the child process.

const (
	// A silent leader is replaced after 0.5 to 1 s, which is eight round trips
	// at least between the furthest sites.
	heartbeatMs = 100
	electionMs  = 500

	quotaBytes = 1 << 30
	// checkpointEntries bounds the part of the log that a start has to replay.
	checkpointEntries = 500
	barrierKey        = "/forktree-barrier"
)

// Any program that links this package can be its own child, test binaries
// included, with no call for its main function to forget.
func init() {
	// etcd reserves two log segments of 64 MB ahead, which suits a far busier store.
	// Every etcd in the process reads this without a lock, so it is set before any runs.
	wal.SegmentSizeBytes = 8 << 20
	if len(os.Args) == 2 && os.Args[0] == childName {
		fmt.Fprintln(os.Stderr, runMember(os.Args[1]))
		os.Exit(1)
	}
}

type member struct {
	childConfig
	server    *etcdserver.EtcdServer
	scratchMu sync.Mutex // held to use stateOf's scratch file
	scrubber  scrubber

	lastAnswer lastAnswer
}

// runMember returns only on failure.
func runMember(argument string) error {
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM) // meant for the node, which stops its child last
	var m member
	if err := json.Unmarshal([]byte(argument), &m.childConfig); err != nil {
		return err
	}
	etcd, err := embed.StartEtcd(etcdConfig(m.childConfig))
	if err != nil {
		return err
	}
	m.server = etcd.Server
	go m.yieldWhenAsked()
	failed := make(chan error, 7)
	go func() { failed <- m.serveRaft() }()
	go func() { failed <- m.serveClients() }()
	go func() { failed <- m.serveCommitted() }()
	go func() { failed <- m.keepCheckpoint() }()
	go func() { failed <- m.keepRoom() }()
	go func() { failed <- m.keepScrubbing() }()
	go func() { failed <- m.report() }()
	select {
	case err = <-failed:
	case err = <-etcd.Err():
	case <-m.server.StopNotify():
		err = errors.New("the server stopped")
	}
	return err
}

func etcdConfig(c childConfig) *embed.Config {
	config := embed.NewConfig()
	self := url.URL{Scheme: "unix", Host: raftSocket(c.ID)}
	config.Name, config.Dir = fmt.Sprint("voter", c.ID), c.Data
	config.ListenPeerUrls, config.AdvertisePeerUrls = nil, []url.URL{self}
	config.ListenClientUrls, config.AdvertiseClientUrls = nil, nil
	// Without its files etcd must fail, and never found a cluster of its own.
	config.ClusterState, config.InitialCluster = embed.ClusterStateFlagExisting, config.Name+"="+self.String()
	config.TickMs, config.ElectionMs = heartbeatMs, electionMs
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, "5m"
	config.QuotaBackendBytes, config.MaxTxnOps = c.Quota, 1024
	config.MaxWalFiles = 0 // see purgeLog
	// etcd's errors are mostly about peers that are down, which the node reports
	// in its own words. Only what ends the process is let through.
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message"})
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(zapcore.NewCore(encoder, os.Stderr, zap.DPanicLevel)))
	return config
}

func listen(socket string) (net.Listener, error) {
	if err := os.RemoveAll(socket); err != nil {
		return nil, err
	}
	return net.Listen("unix", socket)
}

// serveClients does not wait for a quorum, as etcd's own listener would, so a
// client learns at once that it should go elsewhere.
func (m *member) serveClients() error {
	listener, err := listen(clientSocket)
	if err != nil {
		return err
	}
	// Clients probe twice a second, so only a vanished one is ever pinged.
	reap := grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 30 * time.Second})
	return v3rpc.Server(m.server, nil, m.checkAnswer, reap, grpc.ChainStreamInterceptor(m.checkStream)).Serve(listener)
}

// serveCommitted answers each connection with a state that includes a write
// committed after the connection was made.
func (m *member) serveCommitted() error {
	listener, err := listen(committedSocket)
	if err != nil {
		return err
	}
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer conn.Close() // with no answer, the asker tries again
			if s, err := m.committed(); err == nil {
				patientConn{conn}.send(s)
			}
		}()
	}
}

func (m *member) committed() (*state, error) {
	// A write sent to a leader that has died is never answered.
	ctx, cancel := context.WithTimeout(context.Background(), silence/2)
	defer cancel()
	elected := m.server.LeaderChangedNotify()
	go func() {
		select {
		case <-elected:
			cancel()
		case <-ctx.Done():
		}
	}()
	if _, err := m.server.Put(ctx, &etcdserverpb.PutRequest{Key: []byte(barrierKey)}); err != nil {
		return nil, err
	}
	return m.capture()
}

func (m *member) capture() (*state, error) {
	m.scratchMu.Lock()
	defer m.scratchMu.Unlock()
	for {
		applied, db := m.server.AppliedIndex(), m.server.Backend()
		s, err := capture(db, m.Data, m.Cluster, m.Voters)
		switch {
		case m.server.Backend() != db: // etcd may have stamped the old database with the position of its leader's
		case err != nil:
			return nil, err
		case s.DBIndex < applied || !m.mayHaveApplied(s.DBIndex):
			return nil, fmt.Errorf("the database in %s is damaged, so check this disk: it claims to end with entry %d", m.Data, s.DBIndex)
		default:
			return s, m.scrub() // after the copy, which a fresh hash is about to vouch for
		}
	}
}

// mayHaveApplied allows for a restart on the same database. etcd then knows less to be
// committed than it has applied, until it has replayed its log and heard from a leader.
func (m *member) mayHaveApplied(index uint64) bool {
	return index <= m.server.CommittedIndex() || index <= readData(m.Data).lastIndex()
}

func (m *member) keepCheckpoint() error {
	var last uint64
	for range time.Tick(500 * time.Millisecond) {
		if m.server.CommittedIndex() < last+checkpointEntries {
			continue
		}
		s, err := m.capture()
		if err == nil {
			err = errors.Join(m.noteAnswer(), writeCheckpoint(m.Data, s))
		}
		if err == nil {
			err = errors.Join(dropReceived(m.Data, s.DBIndex), purgeLog(m.Data, s.DBIndex))
		}
		if err != nil {
			return fmt.Errorf("write a checkpoint: %w", err)
		}
		last = s.DBIndex
	}
	return nil
}

// report keeps the node informed.
func (m *member) report() error {
	var status, sent childStatus
	if m.Voters == 1 {
		<-m.server.ReadyNotify() // which follows a write of this run, so the whole log is applied
		status.Start = Seen{Cluster: m.Cluster, Term: m.server.Term(), Revision: m.server.KV().Rev()}
	}
	ticker := time.Tick(100 * time.Millisecond) // losing a leader is not notified
	for {
		elected := m.server.LeaderChangedNotify()
		if status.Leader = m.server.Lead(); status != sent {
			if err := json.NewEncoder(os.Stdout).Encode(status); err != nil {
				return err
			}
			sent = status
		}
		select {
		case <-elected:
		case <-ticker:
		}
	}
}
