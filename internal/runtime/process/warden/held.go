package warden

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A HeldFile is an open file that works in a clone only if the clone's is the same in
// more than its contents.
type HeldFile struct {
	Descriptor string // its link under /proc
	Name       string // in the jail
	Kind       HeldKind
	// Identity is what must be the same: a digest of the names that a listing has yet to
	// give, or else the inode number.
	Identity string
	// RealDevice says that its process sees the kernel's device numbers, and not fixed ones.
	RealDevice bool
}

// A HeldKind says why a file's identity matters.
type HeldKind string

// A POSIX lock does not hold against its own process, so programs keep track of theirs by
// device and inode number. SQLite does so for every open database.
const (
	Listing  HeldKind = "listing"
	Locked   HeldKind = "lock"
	Database HeldKind = "SQLite database"
	// Contested is an exclusive lock on a file of the node's, which all its clones see.
	Contested HeldKind = "contested lock"
)

// SQLiteHeader begins each of its databases.
const SQLiteHeader = "SQLite format 3\x00"

// heldFiles looks at the processes, which must be stopped. The node cannot do this itself,
// since it must not wait for the image's files, which it serves.
func heldFiles() (held []HeldFile) {
	devices := writableDevices()
	processes, _ := filepath.Glob("/proc/[0-9]*") // the patterns are well formed
	for _, process := range slices.DeleteFunc(processes, func(p string) bool { return p == "/proc/1" }) {
		maps, _ := os.ReadFile(process + "/maps")
		links, _ := filepath.Glob(process + "/fd/*")
		for _, link := range links {
			var stat unix.Stat_t
			name, _ := os.Readlink(link)
			if unix.Stat(link, &stat) != nil || stat.Nlink == 0 {
				continue // nothing can open it a second time
			}
			text, _ := os.ReadFile(process + "/fdinfo/" + filepath.Base(link))
			var offset int64
			var flags int
			fmt.Sscanf(string(text), "pos: %d\nflags: %o", &offset, &flags)
			file := HeldFile{Descriptor: link, Name: name, Identity: fmt.Sprint(stat.Ino), RealDevice: !strings.Contains(string(maps), devicesFile)}
			switch kind := stat.Mode & unix.S_IFMT; {
			case strings.Contains(string(text), " WRITE ") && isNodes(link, name):
				file.Kind, file.RealDevice = Contested, false
			case kind == unix.S_IFDIR && offset != 0 && !strings.HasPrefix(strings.TrimPrefix(name, ImageRoot)+"/", "/proc/"):
				file.Kind, file.Identity, file.RealDevice = Listing, restOfListing(link, offset), false
			case kind != unix.S_IFREG || !slices.Contains(devices[:], stat.Dev):
				continue
			case flags&unix.O_ACCMODE != unix.O_RDONLY && isDatabase(link):
				file.Kind = Database
			case strings.Contains(string(text), " POSIX "):
				// One that has the library, and has never called stat, remembers no number.
				file.Kind, file.RealDevice = Locked, !strings.Contains(string(maps), preloaded)
			default:
				continue
			}
			held = append(held, file)
		}
	}
	return held
}

// isNodes reports whether all of a node's clones have the same inode for a file.
func isNodes(link, name string) bool {
	var file, jail unix.Stat_t
	var fs unix.Statfs_t
	if errors.Join(unix.Stat(link, &file), unix.Stat("/", &jail), unix.Statfs(link, &fs)) != nil || !strings.HasPrefix(name, "/") {
		return false
	}
	if file.Dev == jail.Dev {
		return !strings.HasPrefix(name+"/", App+"/")
	}
	return fs.Flags&unix.ST_RDONLY != 0
}

func reopen(link string) (*os.File, error) {
	return os.OpenFile(link, os.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK, 0)
}

func isDatabase(link string) bool {
	file, err := reopen(link)
	if err != nil {
		return false
	}
	defer file.Close()
	start := make([]byte, len(SQLiteHeader))
	_, _ = file.Read(start) // a short file does not match
	return string(start) == SQLiteHeader
}

func restOfListing(link string, offset int64) string {
	folder, err := reopen(link)
	if err != nil {
		return err.Error()
	}
	defer folder.Close()
	_, seekErr := folder.Seek(offset, 0)
	names, err := folder.Readdirnames(0)
	slices.Sort(names) // no order is promised
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, strings.Join(names, "/"), seekErr, err)))
}
