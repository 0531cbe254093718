package requestlog

import (
	"io/fs"
	"path/filepath"
	"testing"
	"time"
)

var (
	refusal = Ending{Kind: Kind{Function: "shop", Status: 429, Code: "overloaded", Detail: "No instance can take it."}, Took: 3 * time.Microsecond}
	crash   = Ending{Kind{Function: "shop", Revision: 2, Status: 502, Code: "instance_failed", MayHaveRun: true}, "n1-abc", 90 * time.Millisecond, 70 * time.Millisecond}
)

func find(t testing.TB, l *Log, run string, number uint64) []Entry {
	t.Helper()
	found, ours, err := l.Find(run, number)
	if err != nil || !ours {
		t.Fatalf("the run is not known (%v)", err)
	}
	return found
}

// flood refuses requests from a number on, and flushes as a node that refuses 100,000 a second would.
func flood(t testing.TB, l *Log, from, count uint64) {
	for number := from; number < from+count; number++ {
		if l.Add(Refused, number, &refusal); number%100_000 == 0 && l.Flush() != nil {
			t.Fatal("the log cannot be written")
		}
	}
}

func TestAFailureOutlastsAFloodOfRefusalsAndARestart(t *testing.T) {
	dir := t.TempDir()
	l, began := Open(dir, time.Now), time.Now()
	l.Add(Failed, 7, &crash)
	const refusals = 3_500_000
	flood(t, l, 8, refusals)
	if err := l.Flush(); err != nil || l.Dropped() > 0 {
		t.Fatalf("%d were dropped (%v)", l.Dropped(), err)
	}

	run, l := l.run, Open(dir, time.Now)
	if found := find(t, l, run, 7); len(found) != 1 || found[0].Ending != crash || found[0].Outcome != "failed" || found[0].Time.Sub(began).Abs() > time.Minute {
		t.Errorf("the failure is %+v", found)
	}
	if found := find(t, l, run, refusals-2_000_000); len(found) != 1 || found[0].Ending != refusal || !found[0].LackedCapacity() {
		t.Errorf("a refusal with two million after it is %+v", found)
	}
	if found := find(t, l, run, 8); len(found) > 0 {
		t.Errorf("the first refusal is still there: %+v", found)
	}
	var size int64
	_ = filepath.WalkDir(filepath.Join(dir, "refused"), func(_ string, entry fs.DirEntry, _ error) error {
		info, _ := entry.Info()
		size += info.Size()
		return nil
	})
	if size > DiskBytes {
		t.Errorf("refusals take %d bytes", size)
	}
	if _, ours, _ := l.Find("0123456789abcdef", 7); ours {
		t.Error("it claims another node's id")
	}
}

func TestEntriesAreFoundAtOnceInWhateverOrderTheyEnded(t *testing.T) {
	l := Open(t.TempDir(), time.Now)
	other := crash
	other.Instance, other.Status = "n2-def", 504
	endings := map[uint64]Ending{900: crash, 2: other, 1 << 40: refusal, 17: crash}
	for number, e := range endings {
		l.Add(Failed, number, &e)
	}
	for number, e := range endings {
		if found := find(t, l, l.run, number); len(found) != 1 || found[0].Ending != e {
			t.Errorf("%d is %+v", number, found)
		}
	}
	if found := find(t, l, l.run, 18); len(found) > 0 {
		t.Errorf("a good answer is %+v", found)
	}
}

func TestMemoryIsBoundedWhileTheDiskStalls(t *testing.T) {
	l := Open(t.TempDir(), time.Now)
	for number := range uint64(batchBytes) {
		l.Add(Refused, number, &refusal)
	}
	l.Add(Failed, batchBytes, &crash)
	if held := len(l.parts[Refused].batch.entries); held > batchBytes+100 || l.Dropped() == 0 || len(find(t, l, l.run, batchBytes)) != 1 {
		t.Errorf("it holds %d bytes, and dropped %d", held, l.Dropped())
	}
}

func TestParseID(t *testing.T) {
	for id, want := range map[string]uint64{
		"5c0ffee15bad5eed-12": 12, "5C0FFEE15BAD5EED-12-rehearsal-0a1b": 12,
		"": 0, "5c0ffee15bad5eed": 0, "5c0ffee15bad5eed-": 0, "../../../../etc/-1": 0, "5c0ffee-12": 0, "5c0ffee15bad5eed-99999999999999999999": 0,
	} {
		if run, number, err := ParseID(id); number != want || (err == nil) != (run == "5c0ffee15bad5eed") || (err == nil) != (want > 0) {
			t.Errorf("%q: %q, %d, %v", id, run, number, err)
		}
	}
}

// BenchmarkRefusal includes the writes to disk.
func BenchmarkRefusal(b *testing.B) {
	l := Open(b.TempDir(), time.Now)
	b.ReportAllocs()
	flood(b, l, 1, uint64(b.N))
}

func BenchmarkFindInAFullLog(b *testing.B) {
	l := Open(b.TempDir(), time.Now)
	flood(b, l, 1, 3_000_000)
	for b.Loop() {
		find(b, l, l.run, 2_999_999)
	}
}
