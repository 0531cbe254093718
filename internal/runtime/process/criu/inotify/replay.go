package inotify

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

const (
	// muted stands for no event. The kernel takes no empty mask.
	muted = unix.IN_UNMOUNT
	// setNextWatch is INOTIFY_IOC_SETNEXTWD.
	setNextWatch = 0x40044900
)

// Replay fills the queues of a clone that has not run yet.
func Replay(cell *jail.Cell, queues []Queue) error {
	if len(queues) == 0 {
		return nil
	}
	root, err := os.OpenRoot(cell.Path("/"))
	if err != nil {
		return err
	}
	defer root.Close()
	// No queue may hear of what is done for another.
	for _, step := range []func(replay) error{replay.mute, replay.fill, replay.unmute} {
		left := len(queues)
		cell.EachFile(func(d jail.Descriptor, fd int, _ string) {
			if i := slices.IndexFunc(queues, func(q Queue) bool { return q.Descriptor == d }); i >= 0 && err == nil {
				err, left = step(replay{queues[i], stage{root}, fd}), left-1
			}
		})
		if err == nil && left > 0 {
			err = errors.New("its descriptors cannot be reached; the node may have too many open")
		}
	}
	if err != nil {
		return fmt.Errorf("giving the clone the inotify events that waited: %w", err)
	}
	return nil
}

type replay struct {
	Queue
	stage stage
	fd    int
}

func (r replay) mute() (err error) {
	for number := range r.Watches {
		err = errors.Join(err, r.listen(number, muted))
	}
	return err
}

func (r replay) unmute() (err error) {
	for number, w := range r.Watches {
		err = errors.Join(err, r.listen(number, w.Mask|muted))
	}
	return err
}

// listen sets a watch's mask.
func (r replay) listen(number int, mask uint32) error {
	if r.Watches[number].Path == "" {
		return nil
	}
	file, err := r.open(number)
	if err != nil {
		return err
	}
	defer file.Close()
	return r.setMask(number, file, mask)
}

func (r replay) open(number int) (*os.File, error) {
	return r.stage.OpenFile(r.fileOf(Event{Watch: number}), unix.O_PATH|unix.O_NOFOLLOW, 0)
}

func (r replay) setMask(number int, watched *os.File, mask uint32) error {
	got, err := unix.InotifyAddWatch(r.fd, fmt.Sprint("/proc/self/fd/", watched.Fd()), mask)
	if err == nil && got != number {
		err = fmt.Errorf("watch %d is not on %s", number, r.Watches[number].Path)
	}
	return err
}

func (r replay) fileOf(e Event) string {
	return path.Join(".", string(r.Watches[e.Watch].Path), string(e.Name))
}

func (r replay) fill() error {
	if len(r.Events) == 0 {
		return nil
	}
	next := 1
	for number := range r.Watches {
		next = max(next, number+1)
	}
	for _, e := range r.Events {
		next = max(next, e.Watch+1)
	}
	r.Watches = maps.Clone(r.Watches) // all clones share the queue
	if r.repeatAll() != nil {
		if err := errors.Join(r.mute(), r.overflow(next)); err != nil {
			return err
		}
	}
	return unix.IoctlSetInt(r.fd, setNextWatch, next)
}

func (r replay) repeatAll() error {
	if slices.ContainsFunc(r.Events, func(e Event) bool {
		w, lasts := r.Watches[e.Watch]
		return lasts && w.Path == "" || e.Mask&unix.IN_Q_OVERFLOW != 0
	}) {
		return errors.ErrUnsupported
	}
	for events := r.Events; len(events) > 0; {
		e, together := events[0], 1
		if len(events) > 1 && e.Cookie != 0 && events[1].Cookie == e.Cookie {
			together = 2 // the halves of a rename
		}
		for _, e := range events[:together] {
			if _, known := r.Watches[e.Watch]; known {
				continue
			}
			isFolder := slices.ContainsFunc(events, func(of Event) bool { return of.Watch == e.Watch && (of.Name != "" || of.Mask&unix.IN_ISDIR != 0) })
			end, err := r.watchStandIn(e.Watch, isFolder)
			defer end()
			if err != nil {
				return err
			}
		}
		if err := r.repeat(events[:together]); err != nil {
			return err
		}
		events = events[together:]
	}
	return nil
}

// watchStandIn makes a watch with the number of one that has ended.
func (r replay) watchStandIn(number int, isFolder bool) (end func(), _ error) {
	name := unusedName("tmp")
	r.Watches[number] = Watch{Path: warden.Path(name)}
	return func() { // its events may have done both
		_, _ = unix.InotifyRmWatch(r.fd, uint32(number))
		_ = r.stage.Remove(name)
		delete(r.Watches, number)
	}, errors.Join(r.stage.make(name, isFolder), unix.IoctlSetInt(r.fd, setNextWatch, number), r.listen(number, muted))
}

// repeat takes the events that one call causes.
func (r replay) repeat(events []Event) error {
	first, masks := events[0], map[int]uint32{}
	if first.Mask == unix.IN_IGNORED {
		_, _ = unix.InotifyRmWatch(r.fd, uint32(first.Watch)) // fails if the deletion of its file has caused this event
		return nil
	}
	var names []string
	for _, e := range events {
		masks[e.Watch] |= e.Mask &^ unix.IN_ISDIR
		names = append(names, r.fileOf(e))
	}
	watched := map[int]*os.File{} // one may have been set aside by the time of the call
	for number := range masks {
		file, err := r.open(number)
		if err != nil {
			return err
		}
		defer file.Close()
		watched[number] = file
	}
	return r.stage.enact(first.Mask, names, func(call func() error) (err error) {
		for number, mask := range masks {
			err = errors.Join(err, r.setMask(number, watched[number], mask))
		}
		err = errors.Join(err, call())
		if first.Mask&unix.IN_DELETE_SELF == 0 { // which comes only as the file is closed
			for number, file := range watched {
				err = errors.Join(err, r.setMask(number, file, muted))
			}
		}
		return err
	})
}

// overflow leaves that event alone in the queue: it fills that, and reads all before the last.
func (r replay) overflow(unusedWatch int) error {
	text, err := os.ReadFile("/proc/sys/fs/inotify/max_queued_events")
	if err != nil {
		return err
	}
	room, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	end, err := r.watchStandIn(unusedWatch, false)
	if err != nil {
		return err
	}
	file, err := r.stage.OpenFile(r.fileOf(Event{Watch: unusedWatch}), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = drain(r.fd)
	err = errors.Join(err, r.listen(unusedWatch, unix.IN_ATTRIB|unix.IN_MODIFY))
	for queued := 0; queued <= room && err == nil; queued += 2 { // the kernel would merge two of a kind
		err = errors.Join(file.Chmod(0o600), file.Truncate(0))
	}
	if end(); err == nil {
		_, err = unix.Read(r.fd, make([]byte, room*unix.SizeofInotifyEvent))
	}
	return err
}
