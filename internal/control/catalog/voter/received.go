package voter

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/sys/durable"
)

// A leader sends its whole database to a member that is far behind, and the
// member's log then no longer follows from its checkpoint. So the member seals
// a copy before raft hears of it, and its disk is sound at every moment. The
// copy counts only if the log says that raft took it, and goes once a
// checkpoint has got as far.

// serveRaft is etcd's own listener for other members, with that step in front.
func (m *member) serveRaft() error {
	socket := raftSocket(m.ID)
	if err := os.RemoveAll(socket); err != nil {
		return err
	}
	listener, err := transport.NewTimeoutListener(socket, "unix", nil, rafthttp.DefaultConnReadTimeout, rafthttp.DefaultConnWriteTimeout)
	if err != nil {
		return err
	}
	etcd := etcdhttp.NewPeerHandler(m.server.Logger(), m.server)
	handler := func(w http.ResponseWriter, r *http.Request) {
		// etcd itself turns away another cluster's database.
		if r.URL.Path == rafthttp.RaftSnapshotPrefix && r.Header.Get("X-Etcd-Cluster-ID") == types.ID(m.Cluster).String() {
			body, err := io.ReadAll(io.LimitReader(r.Body, maxStateBytes))
			if err == nil {
				err = m.keepReceived(body)
			}
			if err != nil { // the leader sends it again
				http.Error(w, err.Error(), http.StatusInternalServerError)
				return
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		etcd.ServeHTTP(w, r)
	}
	server := http.Server{Handler: http.HandlerFunc(handler), ErrorLog: log.New(io.Discard, "", 0)}
	return server.Serve(listener)
}

// keepReceived takes a length, a raft message of that length, and a database.
func (m *member) keepReceived(body []byte) error {
	if len(body) < 8 || binary.BigEndian.Uint64(body) > uint64(len(body)-8) {
		return errors.New("the message is cut short")
	}
	end := 8 + binary.BigEndian.Uint64(body)
	var message raftpb.Message
	if err := proto.Unmarshal(body[8:end], &message); err != nil {
		return err
	}
	m.scratchMu.Lock()
	defer m.scratchMu.Unlock()
	s, err := stateOf(body[end:], m.Data, m.Cluster, m.Voters)
	if err != nil {
		return err
	}
	return durable.WriteFile(receivedPath(m.Data, message.GetSnapshot().GetMetadata().GetIndex()), s.seal()...)
}

func receivedPath(data string, index uint64) string {
	return filepath.Join(data, fmt.Sprint(receivedPrefix, index))
}

// dropReceived removes the copies that a checkpoint at this index makes needless.
func dropReceived(data string, checkpoint uint64) error {
	entries, err := os.ReadDir(data)
	for _, entry := range entries {
		number, isCopy := strings.CutPrefix(entry.Name(), receivedPrefix)
		if index, bad := strconv.ParseUint(number, 10, 64); isCopy && bad == nil && index <= checkpoint {
			err = errors.Join(err, os.Remove(receivedPath(data, index)))
		}
	}
	return err
}
