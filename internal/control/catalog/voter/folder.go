package voter

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/forktree/forktree/internal/control/catalog/aside"
	"github.com/forktree/forktree/internal/sys/durable"
)

// A voter's folder holds:
//
//	sockets/                   the child's working directory
//	data-<n>/checkpoint        a sealed state, without entries
//	data-<n>/received-<index>  the same, of a leader's database (received.go)
//	data-<n>/replacing         there until the data that this replaces is gone
//	data-<n>/keep              names the folder in ../replaced to which this goes when it is replaced
//	data-<n>/member/           etcd's own files
//
// The highest n counts, so one rename replaces everything. etcd's database has
// no checksums and is not trusted after the node stops. The checkpoint and
// etcd's log, which both have them, hold the same.
const (
	folderName     = "etcd"
	socketsDir     = "sockets"
	dataPrefix     = "data-"
	incomingDir    = "incoming"
	checkpointFile = "checkpoint"
	replacingFile  = "replacing"
	keepFile       = "keep"
	replacedDir    = "replaced"
	receivedPrefix = "received-"
)

type folder struct {
	path string
	dir  *os.File // locked until this process and its child have both let go
}

func openFolder(path string) (*folder, error) {
	if path == "" {
		return nil, errors.New("a voter needs a data folder")
	}
	path, err := filepath.Abs(filepath.Join(path, folderName))
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &folder{path: path, dir: dir}
	if err = f.lock(); err == nil {
		err = f.checkUnmixed()
	}
	if err != nil {
		dir.Close()
		return nil, err
	}
	return f, nil
}

// DiskReserve returns the room that the voter in dir, if any, needs on the disk of another folder. Its log
// grows by some segments, and each start writes a new log and two copies of the database before
// the old ones go. Snapshots must not take that room, as only a running etcd lets them be collected.
func DiskReserve(dir, other string) int64 {
	f := folder{path: filepath.Join(dir, folderName)}
	var own, its syscall.Stat_t
	if syscall.Stat(f.path, &own) != nil || syscall.Stat(other, &its) != nil || own.Dev != its.Dev {
		return 0
	}
	reserve := int64(64 << 20)
	if db, err := os.Stat(datadir.ToBackendFileName(f.current())); err == nil {
		reserve += 4 * db.Size()
	}
	return reserve
}

// lock waits a little, since a killed node's child takes a moment to follow it.
func (f *folder) lock() error {
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		err := syscall.Flock(int(f.dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("lock %s: %w; is another node using this folder?", f.path, err)
		}
	}
}

// checkUnmixed refuses a folder into which another has been copied, such as a backup.
// The highest number would win, and is seldom the one that was meant.
func (f *folder) checkUnmixed() error {
	all, _ := fs.Glob(os.DirFS(f.path), dataPrefix+"*") // fails only for a bad pattern
	if _, err := os.Stat(filepath.Join(f.current(), replacingFile)); len(all) < 2 || err == nil {
		return nil
	}
	return fmt.Errorf("%s holds more than one state of etcd (%s), as when a backup is copied over it; "+
		"to restore one, first move this folder away on every voter, and then copy the backup into place", f.path, strings.Join(all, ", "))
}

func (f *folder) close() { f.dir.Close() }

// socket returns a path that fits a socket address however deep the folder is.
func (f *folder) socket(name string) string {
	fd := -1 // once the folder is closed, which may be at any time
	if raw, err := f.dir.SyscallConn(); err == nil {
		_ = raw.Control(func(open uintptr) { fd = int(open) })
	}
	return fmt.Sprintf("/proc/self/fd/%d/%s/%s", fd, socketsDir, name)
}

// generation returns the highest n, or zero.
func (f *folder) generation() (n int, err error) {
	entries, err := os.ReadDir(f.path)
	for _, entry := range entries {
		if number, ok := strings.CutPrefix(entry.Name(), dataPrefix); ok {
			found, _ := strconv.Atoi(number)
			n = max(n, found)
		}
	}
	return n, err
}

func (f *folder) data(generation int) string {
	return filepath.Join(f.path, dataPrefix+strconv.Itoa(generation))
}

// current returns the path of the data that counts.
func (f *folder) current() string {
	n, _ := f.generation() // an error shows when the path is used
	return f.data(n)
}

// read returns what can be verified of the disk's state.
func (f *folder) read() *state {
	n, err := f.generation()
	if err != nil {
		return &state{Damage: err.Error()}
	}
	if n == 0 {
		return &state{}
	}
	return readData(f.data(n))
}

func readData(data string) *state {
	s, err := readSealed(filepath.Join(data, checkpointFile))
	if err != nil {
		return &state{Damage: "checkpoint: " + err.Error()}
	}
	if err := readLog(data, s); err != nil {
		s.Damage = "log: " + err.Error()
	}
	return s
}

func readSealed(path string) (*state, error) {
	sealed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return unseal(sealed)
}

// install makes s the disk's state, for the given member, all or nothing.
func (f *folder) install(s *state, id uint64) error {
	old, err := f.generation()
	if err != nil {
		return err
	}
	incoming := filepath.Join(f.path, incomingDir)
	if err := errors.Join(os.RemoveAll(incoming), os.Mkdir(incoming, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(incoming)
	if err := writeMember(incoming, s, id); err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(filepath.Join(incoming, replacingFile), nil, 0o600), writeCheckpoint(incoming, s)); err != nil {
		return err
	}
	if err := os.Rename(incoming, f.data(old+1)); err != nil {
		return err
	}
	if err := durable.SyncDirs(f.path, filepath.Dir(f.path), filepath.Dir(filepath.Dir(f.path))); err != nil {
		return err
	}
	if err := f.clearBut(f.data(old + 1)); err != nil {
		return err
	}
	return os.Remove(filepath.Join(f.data(old+1), replacingFile))
}

// markToKeep returns the name under which the current data will be set aside, unless there is none or it has one already.
func (f *folder) markToKeep(epoch string) (name string, err error) {
	n, err := f.generation()
	mark := filepath.Join(f.data(n), keepFile)
	if _, absent := os.Stat(mark); n == 0 || absent == nil {
		return "", err
	}
	name = aside.Name(epoch)
	if err := durable.WriteFile(mark, []byte(name)); err != nil {
		return "", err
	}
	return name, nil
}

func (f *folder) asidePath(name string) string {
	return filepath.Join(filepath.Dir(f.path), replacedDir, name)
}

// clearBut removes all other data, or sets it aside if it is marked so.
func (f *folder) clearBut(current string) error {
	entries, err := os.ReadDir(f.path)
	for _, entry := range entries {
		if data := filepath.Join(f.path, entry.Name()); strings.HasPrefix(entry.Name(), dataPrefix) && data != current {
			err = errors.Join(err, f.discard(data))
		}
	}
	return errors.Join(err, f.dir.Sync())
}

func (f *folder) discard(data string) error {
	name, err := os.ReadFile(filepath.Join(data, keepFile))
	if errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(data)
	} else if err != nil {
		return err
	}
	kept := f.asidePath(string(name)) // which can take the place of a voter's folder
	if err := aside.Make(kept); err != nil {
		return err
	}
	moved := filepath.Join(kept, filepath.Base(data))
	if err := os.Rename(data, moved); errors.Is(err, fs.ErrExist) { // it is a copy of that very folder
		return os.RemoveAll(data)
	} else if err != nil {
		return err
	}
	return errors.Join(durable.SyncDirs(kept, filepath.Dir(kept), filepath.Dir(f.path)), os.Remove(filepath.Join(moved, keepFile)))
}

func writeCheckpoint(data string, s *state) error {
	base := *s
	base.Entries, base.Confirmed, base.Damage = nil, 0, ""
	return durable.WriteFile(filepath.Join(data, checkpointFile), base.seal()...)
}
