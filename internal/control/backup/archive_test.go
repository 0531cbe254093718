package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
)

var (
	testKey = Key{1, 2, 3}
	sample  = []string{"1 a manifest", "2 a chunk", "2 ", "4 a secret", "6 {}"}
)

func write(t *testing.T) []byte {
	var out bytes.Buffer
	w := NewWriter(&out, testKey)
	for _, record := range sample {
		if err := w.Write(Kind(record[0]-'0'), []byte(record[2:])); err != nil {
			t.Fatal(err)
		}
	}
	return out.Bytes()
}

func read(archive []byte, key Key) (records []string, err error) {
	r, err := NewReader(bytes.NewReader(archive), key)
	for kind := Kind(0); err == nil && kind != End; {
		var content []byte
		kind, content, err = r.Next()
		records = append(records, fmt.Sprintf("%d %s", kind, content))
	}
	return records, err
}

func TestArchivesOfThisAndEarlierVersionsOpen(t *testing.T) {
	first, err := os.ReadFile("testdata/format-1.backup")
	if err != nil {
		t.Fatal(err)
	}
	for _, archive := range [][]byte{write(t), first} {
		if records, err := read(archive, testKey); err != nil || !slices.Equal(records, sample) {
			t.Errorf("read %q, %v", records, err)
		}
		if bytes.Contains(archive, []byte("secret")) {
			t.Error("the archive is in the clear")
		}
	}
}

func TestNoChangeToAnArchivePasses(t *testing.T) {
	archive := write(t)
	for at := range archive {
		if _, err := read(archive[:at], testKey); !errors.Is(err, ErrCutShort) && (at >= len(family) || !errors.Is(err, ErrNotAnArchive)) {
			t.Errorf("cut at %d: %v", at, err)
		}
		changed := slices.Clone(archive)
		changed[at] ^= 0x10
		if _, err := read(changed, testKey); err == nil || errors.Is(err, ErrOtherToken) {
			t.Errorf("byte %d changed: %v", at, err)
		}
	}
	firstRecord := 4 + 1 + len("a manifest") + 16
	if _, err := read(slices.Delete(archive, headSize, headSize+firstRecord), testKey); !errors.Is(err, ErrDamaged) {
		t.Errorf("a record left out: %v", err)
	}
}

func TestAnotherKeyIsNotTakenForDamage(t *testing.T) {
	if _, err := read(write(t), Key{9}); !errors.Is(err, ErrOtherToken) {
		t.Error(err)
	}
}
