package check

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// maxHeldBytes bounds the disk space of deleted files that are held open.
const maxHeldBytes = 4 << 30

// diskWatch follows the stored copies in the nodes' data folders. Verifying one
// takes a core for a while, which would disturb the run, so each is held open
// and verified at the end.
type diskWatch struct {
	nodes []Node

	mu       sync.Mutex // guards the fields below
	all      []*storedFile
	present  map[string]*storedFile // by path
	samples  map[string]sample      // of the verified copies, by snapshot
	lastScan moment                 // when it began
	err      error
}

type storedFile struct {
	Copy
	key  snapshot.Key
	file *os.File // nil once verified
	info fs.FileInfo
}

func newDiskWatch(nodes []Node) *diskWatch {
	return &diskWatch{nodes: nodes, present: map[string]*storedFile{}, samples: map[string]sample{}}
}

func (w *diskWatch) scan() {
	w.mu.Lock()
	defer w.mu.Unlock()
	began := thisMoment()
	defer func() { w.lastScan = began }()
	for path, f := range w.present {
		if info, err := os.Stat(path); err != nil || !unchanged(f.info, info) {
			f.Until = time.Now()
			delete(w.present, path)
		}
	}
	for _, n := range w.nodes {
		if n.Dir == "" {
			continue
		}
		dir := filepath.Join(n.Dir, "snapshots")
		entries, err := os.ReadDir(dir)
		w.blind(err)
		for _, entry := range entries {
			path := filepath.Join(dir, entry.Name())
			if id, ok := strings.CutSuffix(entry.Name(), ".snap"); ok && w.present[path] == nil {
				w.blind(w.hold(n, id, path))
			}
		}
	}
	var held int64
	for _, f := range w.all {
		if f.file != nil && !f.Until.IsZero() {
			if held += f.info.Size(); held > maxHeldBytes {
				w.verify(f)
			}
		}
	}
}

func (w *diskWatch) hold(node Node, id, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		file.Close()
		return err
	}
	// The change time is that of the rename or the last write, whichever came
	// later. It dates the copy far better than this scan does.
	from := dateBetween(time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix()), w.lastScan, thisMoment())
	f := &storedFile{Copy: Copy{Node: node.Name, Snapshot: id, From: from}, key: node.Key, file: file, info: info}
	w.all, w.present[path] = append(w.all, f), f
	return nil
}

// blind notes an error, unless it is about something that is not there.
func (w *diskWatch) blind(err error) {
	if w.err == nil && !errors.Is(err, fs.ErrNotExist) {
		w.err = err
	}
}

func unchanged(a, b fs.FileInfo) bool {
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

// verify sets Defect, samples the memory and lets go of the file. The lock is held.
func (w *diskWatch) verify(f *storedFile) {
	if f.file == nil {
		return
	}
	path := fmt.Sprintf("/proc/self/fd/%d", f.file.Fd())
	manifest, err := snapshot.VerifyFile(path, f.key)
	switch info, statErr := f.file.Stat(); {
	case statErr != nil || !unchanged(f.info, info):
		f.Defect = "it was written to afterwards"
	case err != nil:
		f.Defect = strings.ReplaceAll(err.Error(), path, "file")
	case manifest.ID().String() != f.Snapshot:
		f.Defect = "it holds snapshot " + short(manifest.ID().String())
	case w.samples[f.Snapshot] == nil:
		if s, err := sampleStored(path, f.key); err == nil { // else it has just been damaged
			w.samples[f.Snapshot] = s
		}
	}
	f.file.Close()
	f.file = nil
}

func (w *diskWatch) intactNow(snapshot string) (n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range w.present {
		if f.Snapshot != snapshot {
			continue
		}
		if w.verify(f); f.Defect == "" {
			n++
		}
	}
	return n
}

func (w *diskWatch) finish(h *History) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range w.all {
		w.verify(f)
		h.Copies = append(h.Copies, f.Copy)
	}
	if w.err != nil {
		h.Unchecked = append(h.Unchecked, "some stored copies: "+w.err.Error())
	}
}

// NewKey says that the nodes, which must all be down, will from now on keep their copies under another key.
func (c *Checker) NewKey(key snapshot.Key) {
	w := c.disks
	w.scan()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range w.all {
		w.verify(f)
	}
	w.nodes = slices.Clone(w.nodes)
	for i := range w.nodes {
		w.nodes[i].Key = key
	}
}
