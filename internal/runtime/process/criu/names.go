package criu

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// CRIU is root when it gives a clone its files and sockets, and goes by their names. The warden
// keeps it from following the server's links. This file is about names that lead astray without one.

// showsRootMore matches the files that anybody may open, and whose contents go by the rights of whoever did.
var showsRootMore = regexp.MustCompile(`^/proc/(kallsyms|modules|iomem|ioports|keys|bus/pci/\S+/\S+|\d+(/task/\d+)?/(pagemap|stack))$`)

// Check refuses a jail's checkpoint that would give clones more than their parent had.
func Check(jail *os.Root) error {
	s := splitter{root: jail}
	files, err := s.decode("files.img", &fdinfo.FileEntry{})
	if err != nil {
		return err
	}
	for _, entry := range files.Entries {
		name := entry.Message.(*fdinfo.FileEntry).GetReg().GetName()
		var pid int // in a clone the low numbers are root's, whoever had them in the parent
		if fmt.Sscanf(strings.TrimPrefix(name, warden.ImageRoot), "/proc/%d", &pid); pid > 0 && pid < warden.FirstServerPID {
			return fmt.Errorf("the server holds %s, which is another process's in a clone; it must close that before it reports ready", name)
		}
		if showsRootMore.MatchString(strings.TrimPrefix(name, warden.ImageRoot)) {
			return fmt.Errorf("the server holds %s, which root would open for each clone, and which would then show the machine's addresses, keys or devices; "+
				"it must close that before it reports ready", name)
		}
	}
	return s.checkFilters()
}

// PlaceSockets gives the Unix sockets of a stopped parent's checkpoint names without links, and
// refuses one that CRIU would bind where the server cannot. The kernel keeps such a name as it
// was given, wherever it leads by now.
func PlaceSockets(j *jail.Jail, parent *jail.Cell) error {
	s := splitter{root: j.Root}
	files, err := s.decode("files.img", &fdinfo.FileEntry{})
	if err != nil {
		return err
	}
	root, err := os.Open(parent.Path("/"))
	if err != nil {
		return err
	}
	defer root.Close()
	for _, entry := range files.Entries {
		socket := entry.Message.(*fdinfo.FileEntry).GetUsk()
		name, _, _ := bytes.Cut(socket.GetName(), []byte{0})
		if len(name) == 0 {
			continue // it has none, or an abstract one
		}
		full := string(name)
		if !path.IsAbs(full) {
			full = "/" + socket.GetNameDir() + "/" + full
		}
		real := withoutLinks(root, full)
		if !isServers(real) {
			return fmt.Errorf("the name of the server's socket %s leads to %s, where it could not make one; bind it by a path without links", name, real)
		}
		if real != path.Clean(full) || strings.Contains(full, "/../") {
			socket.Name, socket.NameDir = append([]byte(real), socket.Name[len(name):]...), nil
		}
	}
	return s.encode("files.img", files)
}

// withoutLinks returns a clean name. It leaves the links in one whose folder is gone, and in one in an image's
// root: those lead elsewhere from the jail's.
func withoutLinks(root *os.File, name string) string {
	dir, base := path.Split(name)
	if strings.HasPrefix(path.Clean(name), warden.ImageRoot+"/") {
		return path.Clean(name)
	}
	return path.Join(realName(root, dir), base)
}

// realName returns a name as it is if it leads nowhere.
func realName(root *os.File, name string) string {
	fd, err := unix.Openat2(int(root.Fd()), name, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS})
	if err == nil {
		defer unix.Close(fd)
		if real, err := os.Readlink(fmt.Sprint("/proc/self/fd/", fd)); err == nil {
			return real
		}
	}
	return name
}

// isServers reports whether a clean name in a jail lies where the server makes its files.
func isServers(name string) bool {
	name, inImage := strings.CutPrefix(name, warden.ImageRoot+"/")
	name = path.Join("/", name)
	under := func(folder string) bool { return strings.HasPrefix(name, folder+"/") }
	return under("/tmp") || under("/dev/shm") || inImage && !slices.ContainsFunc(warden.ImageMounts, under)
}
