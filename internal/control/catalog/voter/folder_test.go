package voter

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

// Each case is what a kill leaves after one step of install.
func TestFolderOutlivesACrashAtEachStepOfInstalling(t *testing.T) {
	old, next := logOf(2), logOf(2, 3)
	for step, want := range map[string]*state{"half written": old, "written": old, "renamed": next, "old data half removed": next, "old data removed": next} {
		t.Run(step, func(t *testing.T) {
			f, donor := installed(t, old), installed(t, next)
			incoming := filepath.Join(f.path, incomingDir)
			must(t, errors.Join(os.Rename(donor.current(), incoming), os.WriteFile(filepath.Join(incoming, replacingFile), nil, 0o600)))
			if want == next {
				must(t, os.Rename(incoming, f.data(2)))
			}
			switch step {
			case "half written":
				must(t, os.Remove(filepath.Join(incoming, checkpointFile)))
			case "old data half removed":
				must(t, os.Remove(filepath.Join(f.data(1), checkpointFile)))
			case "old data removed":
				must(t, os.RemoveAll(f.data(1)))
			}
			for range 2 { // the start after the crash, and the one after that
				f.close()
				var err error
				f, err = openFolder(filepath.Dir(f.path))
				must(t, err)
				if got := f.read(); !reflect.DeepEqual(got, want) {
					t.Fatalf("read %+v, want %+v", got, want)
				}
				must(t, f.install(want, 2))
			}
			f.close()
		})
	}
}

// Another voter may dial while this one closes. Only the race detector sees that fail.
func TestSocketIsNamedWhileTheFolderCloses(t *testing.T) {
	f, err := openFolder(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	named := make(chan string)
	go func() { named <- f.socket("peer") }()
	f.close()
	<-named
	if _, err := os.Stat(filepath.Dir(f.socket("peer"))); err == nil {
		t.Error("a closed folder still has a way to its sockets")
	}
}

func TestVoterReservesRoomOnlyOnItsOwnDisk(t *testing.T) {
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, folderName), 0o700); err != nil {
		t.Fatal(err)
	}
	if own, other := DiskReserve(dir, dir), DiskReserve(dir, "/proc"); own == 0 || other != 0 {
		t.Errorf("it reserves %d bytes of its own disk, and %d of another", own, other)
	}
}
