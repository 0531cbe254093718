package voter

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Nothing on a lone voter's disk can show that it is not an old copy. So before each answer the member
// notes the end of its log in the machine's memory, which no copy of a disk includes. A start that finds
// that entry on the disk has lost nothing. Any other, as after a reboot, is in doubt.

// DoubtKey is in a lone voter's catalog from a start that was in doubt, until the nodes delete it.
const DoubtKey = "/forktree/doubt"

// A position names an entry. Each start of a lone voter has a random term, so no other history has the same.
type position struct{ Term, Index uint64 }

func lastAnswerPath(cluster uint64) string {
	return fmt.Sprintf("/dev/shm/forktree-voter-%016x", cluster)
}

// openLastAnswer refuses a file that another account has put there.
func openLastAnswer(cluster uint64, flag int) (*os.File, error) {
	file, err := os.OpenFile(lastAnswerPath(cluster), flag|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, err
	}
	var info syscall.Stat_t
	if err := syscall.Fstat(int(file.Fd()), &info); err != nil || int(info.Uid) != os.Geteuid() {
		return nil, errors.Join(os.ErrPermission, err, file.Close())
	}
	return file, nil
}

// notingFormat is the catalog's first whose voters keep the note.
const notingFormat = 4

// wasNoted is false at an upgrade, where the lack of a note is no reason for doubt.
func (s *state) wasNoted() bool {
	_, absent := os.Lstat(lastAnswerPath(s.Cluster))
	return absent == nil || s.members[MembersPrefix+s.holder] >= notingFormat
}

// hasLastAnswer reports whether the state is known to hold all that a lone voter has confirmed.
func (s *state) hasLastAnswer() bool {
	file, err := openLastAnswer(s.Cluster, os.O_RDONLY)
	if err != nil {
		return false
	}
	defer file.Close()
	var last position
	switch {
	case binary.Read(file, binary.BigEndian, &last) != nil, last.Index > s.lastIndex():
		return false
	case last.Index <= s.DBIndex:
		return last.Term == s.DBTerm
	}
	return last.Term == s.Entries[last.Index-s.DBIndex-1].Term
}

// lastAnswer is the member's side of that note.
type lastAnswer struct {
	mu    sync.Mutex
	begun bool     // any doubt of this start is in the log
	file  *os.File // nil until then, and if no note can be kept
	noted position
}

// beginAnswers precedes each request. The doubt is not written at the start itself, since
// that would move the revision on before running nodes have compared it with theirs.
func (m *member) beginAnswers(ctx context.Context) error {
	a := &m.lastAnswer
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.begun:
		return nil
	case m.Voters > 1: // the disk that it had alone is an old one now
		a.begun = true
		_ = os.Remove(lastAnswerPath(m.Cluster)) // mostly there is none
		return nil
	case m.InDoubt:
		if _, err := m.server.Put(ctx, &etcdserverpb.PutRequest{Key: []byte(DoubtKey)}); err != nil {
			return err
		}
	}
	a.begun = true
	a.file, _ = openLastAnswer(m.Cluster, os.O_WRONLY|os.O_CREATE) // with none, the next start is in doubt
	return nil
}

// noteAnswer precedes each answer, and each checkpoint, which keeps no term but its last.
func (m *member) noteAnswer() error {
	a := &m.lastAnswer
	a.mu.Lock()
	defer a.mu.Unlock()
	now := position{m.server.Term(), m.server.CommittedIndex()}
	if a.file == nil || now == a.noted {
		return nil
	}
	if binary.Write(io.NewOffsetWriter(a.file, 0), binary.BigEndian, now) != nil {
		return a.file.Truncate(0) // so that it vouches for no earlier entry
	}
	a.noted = now
	return nil
}
