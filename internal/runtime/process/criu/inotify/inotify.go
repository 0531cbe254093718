// Package inotify gives a clone the events that waited for its parent, which CRIU drops.
//
// Nothing can write to such a queue. So the node makes each event happen again in the clone's own files, before the clone
// runs, and leaves the files as they were. Where it cannot, the queue gets the kernel's word for lost events, IN_Q_OVERFLOW.
package inotify

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// A Queue is what a descriptor from inotify_init holds.
type Queue struct {
	jail.Descriptor
	Watches map[int]Watch // by their numbers
	Events  []Event       // as many as the kernel's max_queued_events at most
}

// A Watch is one from inotify_add_watch.
type Watch struct {
	Path warden.Path // in the jail; empty unless each clone has a file of its own there
	Mask uint32
}

// An Event may be that of a watch which has ended since.
type Event struct {
	Watch        int
	Mask, Cookie uint32
	Name         warden.Path
}

// An Inode has the kernel's own numbers.
type Inode struct{ Device, Number uint64 }

// Read empties the queues of a stopped server. It returns none unless an event waited in any.
func Read(cell *jail.Cell, paths map[Inode]string) (queues []Queue, err error) {
	waited := false
	cell.EachFile(func(d jail.Descriptor, fd int, name string) {
		if name == "anon_inode:inotify" {
			watches, watchErr := readWatches(fd, paths)
			events, eventErr := drain(fd)
			queues, waited = append(queues, Queue{d, watches, events}), waited || len(events) > 0
			err = errors.Join(err, watchErr, eventErr)
		}
	})
	if err != nil {
		return nil, fmt.Errorf("reading the server's inotify events: %w", err)
	}
	if !waited {
		return nil, nil
	}
	return queues, nil
}

func readWatches(fd int, paths map[Inode]string) (map[int]Watch, error) {
	info, err := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", fd))
	watches := map[int]Watch{}
	for line := range strings.Lines(string(info)) {
		var number int
		var inode Inode
		var w Watch
		if _, err := fmt.Sscanf(line, "inotify wd:%x ino:%x sdev:%x mask:%x", &number, &inode.Number, &inode.Device, &w.Mask); err != nil {
			continue
		}
		if isClonesOwn(paths[inode]) {
			w.Path = warden.Path(paths[inode])
		}
		watches[number] = w
	}
	return watches, err
}

func isClonesOwn(name string) bool {
	name, inImage := strings.CutPrefix(name+"/", warden.ImageRoot+"/")
	within := func(folder string) bool { return strings.HasPrefix(strings.TrimPrefix(name, "/"), folder[1:]+"/") }
	for folder, source := range warden.ScratchFolders {
		if within(folder) || within(source) {
			return true
		}
	}
	for _, folder := range warden.ImageMounts {
		inImage = inImage && !within(folder)
	}
	return inImage
}

// drain leaves out the events about the links that CRIU makes.
func drain(fd int) (events []Event, _ error) {
	size, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
	if err != nil || size == 0 {
		return nil, err
	}
	raw := make([]byte, size)
	if size, err = unix.Read(fd, raw); err != nil {
		return nil, err
	}
	for rest := bytes.NewBuffer(raw[:size]); rest.Len() > 0; {
		var e unix.InotifyEvent
		if err := binary.Read(rest, binary.NativeEndian, &e); err != nil {
			return nil, err
		}
		if name := bytes.TrimRight(rest.Next(int(e.Len)), "\x00"); !bytes.HasPrefix(name, []byte("link_remap.")) {
			events = append(events, Event{int(e.Wd), e.Mask, e.Cookie, warden.Path(name)})
		}
	}
	return events, nil
}
