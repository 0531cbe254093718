package voter

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

var errLogGap = errors.New("entries are missing")

// readLog adds to a checkpoint the entries that follow it, confirmed or not:
// a member often does not know yet that an entry it holds was confirmed. After
// an error, the checkpoint has those that came before the damage.
//
// etcd's own reader will not do. It misses that an entry before its starting
// point has replaced the entries after it, and that a leader's database has.
func readLog(data string, s *state) (err error) {
	defer catch(&err)
	dir := datadir.ToWALDir(data)
	names, err := os.ReadDir(dir) // sorted, which is the log's order
	if err != nil {
		return err
	}
	var segments []fileutil.FileReader
	for _, name := range names {
		if !strings.HasSuffix(name.Name(), ".wal") {
			continue
		}
		file, err := os.Open(filepath.Join(dir, name.Name()))
		if err != nil {
			return err
		}
		defer file.Close()
		segments = append(segments, fileutil.NewFileReader(file))
	}
	return replay(wal.NewDecoder(segments...), data, s)
}

func replay(decoder wal.Decoder, data string, s *state) error {
	var hard *raftpb.HardState
	var written span
	defer func() { s.Confirmed = int(min(max(hard.GetCommit(), s.DBIndex), s.lastIndex()) - s.DBIndex) }()
	for {
		var record walpb.Record
		// A record cut short by a power loss was never acknowledged.
		if err := decoder.Decode(&record); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return err
		}
		switch record.GetType() {
		case wal.CrcType: // each segment begins with the checksum of all before it
			if sum := decoder.LastCRC(); sum != 0 && record.Validate(sum) != nil {
				return wal.ErrCRCMismatch
			}
			decoder.UpdateCRC(record.GetCrc())
		case wal.MetadataType:
			var metadata etcdserverpb.Metadata
			if err := proto.Unmarshal(record.Data, &metadata); err != nil {
				return err
			}
			s.Cluster = cmp.Or(s.Cluster, metadata.GetClusterID())
		case wal.StateType:
			hard = wal.MustUnmarshalState(record.Data)
			s.Term = max(s.Term, hard.GetTerm())
		case wal.SnapshotType:
			var mark walpb.Snapshot
			if err := proto.Unmarshal(record.Data, &mark); err != nil {
				return err
			}
			if written.leadsTo(mark.GetIndex(), mark.GetTerm()) {
				break // etcd only notes how far its own database has got
			}
			// A leader's database has replaced the whole log, which may reach
			// as far and yet hold other entries. What follows does not continue it.
			if mark.GetIndex() > s.DBIndex {
				received, err := readSealed(receivedPath(data, mark.GetIndex()))
				if err != nil || received.DBIndex < mark.GetIndex() {
					return errors.Join(errLogGap, err)
				}
				received.Term = max(received.Term, s.Term)
				*s = *received
			}
			s.Entries, written = nil, span{first: mark.GetIndex(), terms: []uint64{mark.GetTerm()}}
		case wal.EntryType: // an entry replaces any from its index on
			e := wal.MustUnmarshalEntry(record.Data)
			switch written.put(e.GetIndex(), e.GetTerm()); {
			case e.GetIndex() <= s.DBIndex:
				s.Entries = nil
			case e.GetIndex() > s.lastIndex()+1:
				return errLogGap
			default:
				s.Entries = append(s.Entries[:e.GetIndex()-s.DBIndex-1], entry{Term: e.GetTerm(), Data: e.Data})
				s.Term = max(s.Term, e.GetTerm())
			}
		}
	}
	if hard == nil || hard.GetCommit() > s.lastIndex() {
		return errLogGap
	}
	return nil
}

// A span is the terms of consecutive entries, those before the checkpoint too.
type span struct {
	first uint64
	terms []uint64
}

// put replaces the entries from index on.
func (s *span) put(index, term uint64) {
	if index < s.first || index > s.first+uint64(len(s.terms)) {
		*s = span{first: index}
	}
	s.terms = append(s.terms[:index-s.first], term)
}

// leadsTo reports whether the log holds that entry, or began after it.
func (s *span) leadsTo(index, term uint64) bool {
	return index < s.first || index-s.first < uint64(len(s.terms)) && s.terms[index-s.first] == term
}
