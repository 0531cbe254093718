package process

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// A fileSet is the regular files of a cell's /tmp, with the times that they were written.
type fileSet map[string]time.Time

func tmpFiles(cell *jail.Cell) fileSet {
	files := fileSet{}
	tmp, err := os.OpenRoot(cell.Path("/tmp"))
	if err != nil {
		return files // the cell has ended
	}
	defer tmp.Close()
	_ = fs.WalkDir(tmp.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if strings.HasPrefix(name, "hsperfdata_") { // the JVM's own counters
			return fs.SkipDir
		}
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				files["/tmp/"+name] = info.ModTime()
			}
		}
		return nil
	})
	return files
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
	now := tmpFiles(cell)
	names := now.writtenSince(beforeRequests)
	cell.EachFile(func(_ jail.Descriptor, fd int, name string) {
		if flags, _ := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0); !now[name].IsZero() && flags&unix.O_ACCMODE != unix.O_RDONLY {
			names = append(names, name)
		}
	})
	tmp, err := os.OpenRoot(cell.Path("/tmp"))
	if err != nil {
		return names
	}
	defer tmp.Close()
	for name := range now {
		if file, err := tmp.OpenFile(strings.TrimPrefix(name, "/tmp/"), os.O_RDONLY|unix.O_NONBLOCK, 0); err == nil {
			const sqlite = "SQLite format 3"
			start := make([]byte, len(sqlite))
			if _, _ = file.Read(start); string(start) == sqlite {
				names = append(names, name)
			}
			file.Close()
		}
	}
	return names
}

func filesWarning(names []string) string {
	const most = 5
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > most {
		names = append(names[:most], fmt.Sprint("and ", len(names)-most, " more"))
	}
	return fmt.Sprintf("the server writes to files (%s). Each clone has a /tmp of its own, which no other sees and which ends with it, "+
		"so keep orders, seats and sessions in a database", strings.Join(names, ", "))
}

// filesPeriod is how often a clone's /tmp is looked at.
const filesPeriod = 5 * time.Second

// watchFiles says so once if real requests write files, which the sample may not have
// shown. A file must last from one look to the next, as an upload's copy does not.
func (in *instance) watchFiles() {
	atBirth := tmpFiles(in.cell)
	var written []string
	for ticks := time.Tick(filesPeriod); ; {
		select {
		case <-in.gone:
			return
		case <-ticks:
		}
		now := tmpFiles(in.cell)
		if written = slices.DeleteFunc(written, func(name string) bool { return now[name].IsZero() }); len(written) > 0 {
			fmt.Fprintln(in.output, "forktree: warning:", filesWarning(written))
			return
		}
		written = now.writtenSince(atBirth)
	}
}
