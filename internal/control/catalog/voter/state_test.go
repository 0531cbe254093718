package voter

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fxamacker/cbor/v2"

	"github.com/forktree/forktree/internal/sys/durable"
)

// The tests with whole processes are in the catalog package.

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// logOf returns a disk of cluster 1 whose entries after genesis have these terms.
func logOf(terms ...uint64) *state {
	s := &state{Cluster: 1, Voters: 3, Term: 1, DB: []byte("db"), DBIndex: genesisIndex, DBTerm: 1}
	for _, term := range terms {
		s.Entries, s.Term = append(s.Entries, entry{Term: term, Data: []byte("x")}), term
	}
	return s
}

func with(s *state, change func(*state)) *state { change(s); return s }

func TestChoose(t *testing.T) {
	empty, damaged := &state{}, &state{Damage: "unreadable"}
	foreign := with(logOf(9, 9, 9), func(s *state) { s.Cluster = 2 })
	lone := with(logOf(2), func(s *state) { s.Voters = 1 })
	for name, test := range map[string]struct {
		disks []*state
		force bool
		want  *state // nil for a refusal
	}{
		"the longest log":          {disks: []*state{logOf(2), logOf(2, 2), empty}, want: logOf(2, 2)},
		"a later term, not length": {disks: []*state{logOf(2, 2, 2), logOf(2, 3), damaged}, want: logOf(2, 3)},
		"the term of any disk": {
			disks: []*state{logOf(2, 2), with(logOf(2), func(s *state) { s.Term = 7 }), empty},
			want:  with(logOf(2, 2), func(s *state) { s.Term = 7 }),
		},
		"a newborn cluster":        {disks: []*state{logOf(), empty, empty}, want: logOf()},
		"another cluster's disk":   {disks: []*state{logOf(2), logOf(2), foreign}, want: logOf(2)},
		"two clusters, one each":   {disks: []*state{logOf(2), foreign, empty}},
		"two bad disks":            {disks: []*state{logOf(2), empty, damaged}},
		"damage is not emptiness":  {disks: []*state{empty, empty, damaged}},
		"nor is it a new cluster":  {disks: []*state{logOf(), empty, damaged}},
		"the lone voter goes last": {disks: []*state{empty, empty, lone}},
		"a damaged lone voter":     {disks: []*state{with(logOf(2), func(s *state) { s.Voters, s.Damage = 1, "log" }), empty, empty}},
		"a new voter copies it":    {disks: []*state{lone, empty, empty}, want: lone},
		"a lone voter's old disk":  {disks: []*state{logOf(2, 3), empty, lone}, want: logOf(2, 3)},
		"forced": {
			disks: []*state{logOf(2), empty}, force: true,
			want: with(logOf(2), func(s *state) { s.Term += forcedTerms }),
		},
	} {
		got, err := choose(test.disks, 3, test.force)
		if !reflect.DeepEqual(got, test.want) || errors.Is(err, errAllEmpty) {
			t.Errorf("%s: got %+v and %v, want %+v", name, got, err, test.want)
		}
	}
	if _, err := choose([]*state{empty, empty, empty}, 3, false); !errors.Is(err, errAllEmpty) {
		t.Errorf("empty disks: %v", err)
	}
	if _, err := choose([]*state{logOf(2)}, 1, false); !errors.As(err, new(stuckError)) {
		t.Errorf("one of three voters, started alone: %v", err)
	}
}

func installed(t testing.TB, s *state) *folder {
	f, err := openFolder(t.TempDir())
	must(t, err)
	t.Cleanup(f.close)
	must(t, f.install(s, 2))
	return f
}

func TestDiskKeepsUnconfirmedEntries(t *testing.T) {
	f := installed(t, logOf(5))
	want := logOf(2, 2, 3)
	must(t, f.install(want, 2))
	if got := f.read(); !reflect.DeepEqual(got, want) {
		t.Fatalf("read %+v, want %+v", got, want)
	}
}

// A new leader replaced entries 2 to 4 with its own entry 2, and a checkpoint
// was taken there. The file still holds the old 3 and 4.
func TestOverwrittenEntriesStayDead(t *testing.T) {
	for _, terms := range [][2]uint64{{2, 3}, {3, 2}} {
		old, replacement := terms[0], terms[1]
		f := installed(t, logOf(old, old, old))
		log, err := wal.Open(panickingLogger(), datadir.ToWALDir(f.current()), &walpb.Snapshot{Index: new(uint64(1)), Term: new(uint64(1))})
		must(t, err)
		_, _, _, err = log.ReadAll()
		must(t, err)
		two := new(uint64(2))
		must(t, log.Save(&raftpb.HardState{Term: new(uint64(4)), Commit: two}, []*raftpb.Entry{{Index: two, Term: &replacement}}))
		must(t, log.Close())
		must(t, writeCheckpoint(f.current(), with(logOf(), func(s *state) { s.DBIndex, s.DBTerm = 2, replacement })))
		if got := f.read(); got.lastIndex() != 2 || got.Term != 4 || got.Damage != "" {
			t.Fatalf("read %+v", got)
		}
	}
}

// The log holds entries 2 to 5 of term 2 when etcd notes a database at entry 3.
func TestEntriesBeforeALeadersDatabaseStayDead(t *testing.T) {
	for name, test := range map[string]struct {
		term         uint64 // of the database's last entry
		appended     bool   // an entry 4 follows
		checkpointed bool   // at entry 3
		received     bool   // a sealed copy of it is there
		wantLast     uint64
		wantDamage   bool
	}{
		"its own database":           {term: 2, wantLast: 5},
		"its own, with a checkpoint": {term: 2, checkpointed: true, wantLast: 5},
		"a leader's":                 {term: 3, appended: true, wantLast: 5, wantDamage: true},
		"a leader's, checkpointed":   {term: 3, checkpointed: true, wantLast: 3},
		"a leader's, kept":           {term: 3, received: true, wantLast: 3},
		"kept and continued":         {term: 3, received: true, appended: true, wantLast: 4},
		"kept, but raft needed none": {term: 2, received: true, wantLast: 5},
		"and continued":              {term: 3, checkpointed: true, appended: true, wantLast: 4},
	} {
		f := installed(t, logOf(2, 2, 2, 2))
		log, err := wal.Open(panickingLogger(), datadir.ToWALDir(f.current()), &walpb.Snapshot{Index: new(uint64(1)), Term: new(uint64(1))})
		must(t, err)
		_, _, _, err = log.ReadAll()
		must(t, err)
		three := new(uint64(3))
		must(t, log.SaveSnapshot(&walpb.Snapshot{Index: three, Term: &test.term, ConfState: confState(3)}))
		var entries []*raftpb.Entry
		if test.appended {
			entries = append(entries, &raftpb.Entry{Index: new(uint64(4)), Term: &test.term})
		}
		must(t, log.Save(&raftpb.HardState{Term: three, Commit: three}, entries))
		must(t, log.Close())
		if test.checkpointed {
			must(t, writeCheckpoint(f.current(), with(logOf(), func(s *state) { s.DBIndex, s.DBTerm = 3, test.term })))
		}
		if test.received {
			copied := with(logOf(), func(s *state) { s.DBIndex, s.DBTerm = 3, test.term })
			must(t, durable.WriteFile(receivedPath(f.current(), 3), copied.seal()...))
		}
		if got := f.read(); got.lastIndex() != test.wantLast || (got.Damage != "") != test.wantDamage {
			t.Errorf("%s: read %+v", name, got)
		}
	}
}

func FuzzUnseal(f *testing.F) {
	sealed := slices.Concat(logOf(2, 3).seal()...)
	f.Add(sealed[:len(sealed)-32])
	f.Fuzz(func(t *testing.T, body []byte) {
		unseal(body)
		if s, err := unseal(slices.Concat(withHash(body)...)); err == nil {
			choose([]*state{s, logOf(2), {}}, 3, false)
		}
	})
}

// Whatever happens to the log, what is read is a prefix of what was written.
func FuzzDamagedLog(f *testing.F) {
	want := logOf(2, 2, 3)
	folder := installed(f, want)
	paths, err := filepath.Glob(filepath.Join(datadir.ToWALDir(folder.current()), "*.wal"))
	must(f, err)
	original, err := os.ReadFile(paths[0])
	must(f, err)
	original = original[:512] // the rest is reserved space
	f.Add(uint16(100), []byte{0xff})
	f.Add(uint16(0), []byte{1, 2, 3, 4, 5, 6, 7, 8})
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte) {
		content := append([]byte(nil), original...)
		copy(content[int(offset)%len(content):], patch)
		must(t, os.WriteFile(paths[0], content, 0o600))
		got := folder.read()
		if n := len(got.Entries); n > 3 || n > 0 && !reflect.DeepEqual(got.Entries, want.Entries[:n]) {
			t.Fatalf("read %+v", got)
		}
	})
}

// Earlier releases encode and decode with the library alone.
func TestSealedStateIsPlainCBOR(t *testing.T) {
	type plain struct {
		Term    uint64
		DB      []byte
		Entries [][2]any
	}
	for _, size := range []int{1, 23, 24, 256, 1 << 16} {
		data := bytes.Repeat([]byte{7}, size)
		want := plain{Term: 3, DB: data, Entries: [][2]any{{uint64(2), data}}}
		body, err := cbor.Marshal(want)
		must(t, err)
		s, err := unseal(slices.Concat(withHash(body)...))
		must(t, err)
		var got plain
		_, err = cbor.UnmarshalFirst(slices.Concat(s.seal()...), &got)
		if must(t, err); !reflect.DeepEqual(got, want) {
			t.Errorf("a state with %d bytes has changed", size)
		}
	}
}
