package process

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/archive"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// writable gives the folders of a cell that hold what its server writes, by the server's names for them.
var writable = map[string]string{"/tmp/": "/tmp", "/dev/shm/": "/dev/shm", "/": warden.ImageChanges}

// A fileSet is the regular files that a server has written, with the times.
type fileSet map[string]time.Time

// eachWritten visits those files. root lasts only for the call. If there are too many
// for that, there are too many to be packed.
func eachWritten(cell *jail.Cell, visit func(serversName string, info fs.FileInfo, root *os.Root, name string)) {
	walkWritten(cell, archive.MaxListing, visit)
}

// walkWritten is eachWritten within a budget for each folder, and reports whether that was enough.
func walkWritten(cell *jail.Cell, budget int, visit func(serversName string, info fs.FileInfo, root *os.Root, name string)) (whole bool) {
	whole = true
	for prefix, folder := range writable {
		root, err := os.OpenRoot(cell.Path(folder))
		if err != nil {
			continue // the cell has ended, or has no image
		}
		err = archive.Walk(root, ".", budget, func(name string, info fs.FileInfo) error {
			if strings.HasPrefix(name, "hsperfdata_") || path.Base(name) == "__pycache__" { // the JVM's and Python's own
				return fs.SkipDir
			}
			if info.Mode().IsRegular() {
				visit(prefix+name, info, root, name)
			}
			return nil
		})
		root.Close()
		whole = whole && err != archive.ErrTooLarge
	}
	return whole
}

func writtenFiles(cell *jail.Cell) fileSet {
	files := fileSet{}
	eachWritten(cell, func(name string, info fs.FileInfo, _ *os.Root, _ string) { files[name] = info.ModTime() })
	return files
}

func isWritable(fd int) bool {
	flags, _ := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	return flags&unix.O_ACCMODE != unix.O_RDONLY
}

func (now fileSet) writtenSince(before fileSet) (names []string) {
	for name, written := range now {
		if !written.Equal(before[name]) {
			names = append(names, name)
		}
	}
	return names
}

// stateFiles returns the files that requests write or are likely to, since a harmless
// sample writes nothing: those that are open for writing, and SQLite's databases.
func stateFiles(cell *jail.Cell, beforeRequests fileSet) []string {
	now := writtenFiles(cell)
	names := now.writtenSince(beforeRequests)
	cell.EachFile(func(_ jail.Descriptor, fd int, name string) {
		if name = serversName(name); !now[name].IsZero() && isWritable(fd) {
			names = append(names, name)
		}
	})
	eachWritten(cell, func(name string, _ fs.FileInfo, root *os.Root, inRoot string) {
		if file, err := archive.Open(root, inRoot); err == nil {
			start := make([]byte, len(warden.SQLiteHeader))
			if _, _ = file.Read(start); string(start) == warden.SQLiteHeader {
				names = append(names, name)
			}
			file.Close()
		}
	})
	return names
}

func filesWarning(names []string) string {
	const most = 5
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > most {
		names = append(names[:most], fmt.Sprint("and ", len(names)-most, " more"))
	}
	return fmt.Sprintf("the server writes to files (%s). Each instance has copies of its own, which no other sees and which end with it, "+
		"so keep orders, seats and sessions in a database", strings.Join(names, ", "))
}

const (
	// filesPeriod is how often a clone's files are looked at.
	filesPeriod = 5 * time.Second
	// filesBudget bounds what the node keeps of each clone's. Some ten thousand ordinary paths fit.
	filesBudget = 2 << 20
)

// someWrittenFiles is writtenFiles within filesBudget.
func someWrittenFiles(cell *jail.Cell) (files fileSet, all bool) {
	files = fileSet{}
	all = walkWritten(cell, filesBudget, func(name string, info fs.FileInfo, _ *os.Root, _ string) { files[name] = info.ModTime() })
	return files, all
}

// watchFiles says so once if real requests write files, which the sample may not have
// shown. A file must last from one look to the next, as an upload's copy does not.
func (in *instance) watchFiles() {
	born := time.Now()
	atBirth, all := someWrittenFiles(in.cell)
	var written []string
	for ticks := time.Tick(filesPeriod); ; {
		select {
		case <-in.gone:
			return
		case <-ticks:
		}
		now, allNow := someWrittenFiles(in.cell)
		if all && !allNow {
			fmt.Fprintln(in.output, "forktree: warning:", filesWarning([]string{"too many to list"}))
			return
		}
		if !all { // a file may just have come into view
			maps.DeleteFunc(now, func(name string, modified time.Time) bool { return atBirth[name].IsZero() && modified.Before(born) })
		}
		if written = slices.DeleteFunc(written, func(name string) bool { return now[name].IsZero() }); len(written) > 0 {
			fmt.Fprintln(in.output, "forktree: warning:", filesWarning(written))
			return
		}
		written = now.writtenSince(atBirth)
	}
}
