package spool

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

var noon = time.Date(2027, 3, 5, 12, 0, 0, 0, time.UTC)

func add(t *testing.T, s *Spool, after time.Duration, records ...string) {
	t.Helper()
	for _, record := range records {
		if err := s.Append(noon.Add(after), "../a", []byte(record)); err != nil {
			t.Fatal(err)
		}
	}
}

func readAll(s *Spool) (records []string, troubles int) {
	for record, err := range s.Read("../a", Always) {
		if err != nil {
			troubles++
		} else {
			records = append(records, string(record))
		}
	}
	return records, troubles
}

func TestTheOldestGoAtTheLimitAndWithAge(t *testing.T) {
	const limit = 1 << 20
	dir := t.TempDir()
	for run := range 3 { // a restart is no way round the limit
		s := Open(dir, limit)
		for i := range 900 {
			add(t, s, time.Duration(run*900+i)*time.Second, fmt.Sprintf("%1000d", run*900+i))
		}
	}
	var size int64
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, _ error) error {
		if info, _ := entry.Info(); !entry.IsDir() {
			size += info.Size()
		}
		return nil
	})
	s := Open(dir, limit)
	records, _ := readAll(s)
	if size > limit || size < limit*3/4 || strings.TrimSpace(records[len(records)-1]) != "2699" || !slices.IsSorted(records) {
		t.Errorf("%d bytes hold %d records", size, len(records))
	}
	s = Open(t.TempDir(), 1<<30)
	for hour := range 2 * keptHours {
		add(t, s, time.Duration(hour)*time.Hour, "hourly")
	}
	add(t, s, 100_000*time.Hour, "by a wrong clock")
	if records, _ := readAll(s); len(records) != keptHours {
		t.Errorf("%d hours are left", len(records))
	}
}

func TestDamageCostsOnlyTheRestOfItsFile(t *testing.T) {
	for name, c := range map[string]struct {
		spoil    func([]byte) []byte
		want     string
		troubles int
	}{
		"torn":    {func(b []byte) []byte { return b[:len(b)-1] }, "one three", 0},
		"zeros":   {func(b []byte) []byte { return append(b, make([]byte, 40)...) }, "one two three", 0},
		"flipped": {func(b []byte) []byte { b[len(b)-1]++; return b }, "one three", 1},
	} {
		s := Open(t.TempDir(), 1<<20)
		add(t, s, 0, "one", "two")
		path := s.fileOf(s.segments[0], "../a")
		whole, _ := os.ReadFile(path)
		if err := os.WriteFile(path, c.spoil(whole), 0o600); err != nil {
			t.Fatal(err)
		}
		s = Open(s.dir, 1<<20)
		add(t, s, time.Second, "three")
		if records, troubles := readAll(s); strings.Join(records, " ") != c.want || troubles != c.troubles {
			t.Errorf("%s: read %q, with %d errors", name, records, troubles)
		}
	}
}

func TestItCarriesOnAfterItsFolderIsRemovedOrTheClockGoesBack(t *testing.T) {
	s := Open(filepath.Join(t.TempDir(), "spool"), 1<<20)
	add(t, s, 0, "gone")
	if os.RemoveAll(s.dir); s.Append(noon, "../a", []byte("lost")) == nil {
		t.Error("a write into nothing was confirmed")
	}
	add(t, s, time.Second, "one")
	add(t, s, -3*time.Hour, "two")
	for record := range s.Read("../a", func(_, to time.Time) bool { return to.Before(noon) }) {
		if string(record) != "two" {
			t.Errorf("%q is from before noon", record)
		}
	}
	if records, _ := readAll(s); !slices.Equal(records, []string{"one", "two"}) {
		t.Errorf("read %q", records)
	}
}
