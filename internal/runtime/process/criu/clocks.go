package criu

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"time"

	"github.com/checkpoint-restore/go-criu/v8/crit"
	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/timens"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

// CRIU would have a clone's monotonic clocks, and the kernel's timers, go on from
// where the checkpoint left them. So each restore gets images of its own, in which
// the time since then has passed.

// clocksImage holds the monotonic clocks. CRIU writes it as it reads them, so the
// file's time is the checkpoint's.
const clocksImage = "timens-0.img"

// ageOf returns the time since the checkpoint.
func ageOf(root *os.Root) (time.Duration, error) {
	clocks, err := root.Stat(path.Join(Images, clocksImage))
	if err != nil {
		return 0, fmt.Errorf("the checkpoint has no clocks (%w); deploy it through a node whose kernel has time namespaces", err)
	}
	return max(time.Since(clocks.ModTime()), 0), nil
}

// ageImages fills a new folder with the checkpoint's images as they would be at that age.
func ageImages(root *os.Root, folder string, timed []string, age time.Duration) error {
	s := splitter{root: root}
	aged, err := s.aged(append([]string{clocksImage}, timed...), age)
	if err := errors.Join(err, root.Mkdir(folder, 0o700)); err != nil {
		return err
	}
	// There is an image for each thread, and the root would look up both folders for each.
	from, err := root.Open(Images)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := root.Open(folder)
	if err != nil {
		return err
	}
	defer to.Close()
	all, err := from.Readdirnames(0)
	if err != nil {
		return err
	}
	for _, name := range all {
		if image := aged[name]; image != nil {
			err = s.rewrite(path.Join(folder, name), func(f *os.File) error { return crit.New(nil, f, "", false, false).Encode(image) })
		} else {
			err = os.NewSyscallError("linkat", unix.Linkat(int(from.Fd()), name, int(to.Fd()), name, 0))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// aged returns those images at an age, and those of the threads that their timers have signalled by then.
func (s *splitter) aged(names []string, age time.Duration) (map[string]*crit.CriuImage, error) {
	images := map[string]*crit.CriuImage{}
	load := func(name string) (err error) {
		if images[name] == nil {
			images[name], err = s.decode(name, entryOf(name))
		}
		return err
	}
	for _, name := range names {
		if err := load(name); err != nil {
			return nil, err
		}
		_, ticks := advance(images[name], age)
		for _, t := range ticks {
			receiver := name
			if t.thread != 0 {
				receiver = fmt.Sprintf("core-%d.img", t.thread)
			}
			if err := load(receiver); err != nil {
				return nil, err
			}
			if e := images[receiver].Entries[0].Message.(*core.CoreEntry); t.thread != 0 {
				e.ThreadCore.SignalsP = t.addTo(e.ThreadCore.SignalsP)
			} else {
				e.Tc.SignalsS = t.addTo(e.Tc.SignalsS)
			}
		}
	}
	return images, nil
}

func entryOf(name string) proto.Message {
	switch name {
	case clocksImage:
		return &timens.TimensEntry{}
	case "files.img":
		return &fdinfo.FileEntry{}
	}
	return &core.CoreEntry{}
}

// advance lets time pass in an image, and reports whether any timer is set there.
func advance(image *crit.CriuImage, by time.Duration) (timed bool, ticks []tick) {
	for _, entry := range image.Entries {
		switch e := entry.Message.(type) {
		case *timens.TimensEntry:
			for _, clock := range []*timens.Timespec{e.Monotonic, e.Boottime} {
				now := time.Unix(int64(*clock.TvSec), int64(*clock.TvNsec)).Add(by)
				*clock.TvSec, *clock.TvNsec = uint64(now.Unix()), uint64(now.Nanosecond())
			}
		case *fdinfo.FileEntry:
			timed = e.Tfd != nil && advanceTimerfd(e.Tfd, by) || timed
		case *core.CoreEntry:
			return advanceAlarms(e.GetTc().GetTimers(), by) // it is the only entry
		}
	}
	return timed, nil
}

// prepareTimers returns the images that have timers set, and interrupts the waits
// that would not notice the clock.
func (s *splitter) prepareTimers() (timed []string, err error) {
	paths, err := fs.Glob(s.root.FS(), path.Join(Images, "core-*.img"))
	if err != nil {
		return nil, err
	}
	for _, name := range append(paths, "files.img") {
		name = path.Base(name)
		image, err := s.decode(name, entryOf(name))
		if err != nil {
			return nil, err
		}
		if isSet, _ := advance(image, 0); isSet {
			timed = append(timed, name)
		}
		thread, _ := image.Entries[0].Message.(*core.CoreEntry)
		if silenced := silenceOrphanedTimers(thread, paths); interruptWait(thread) || silenced {
			if err := s.encode(name, image); err != nil {
				return nil, err
			}
		}
	}
	return timed, nil
}

// silenceOrphanedTimers takes the images of all threads. The kernel would refuse to make a timer for one that has ended.
func silenceOrphanedTimers(process *core.CoreEntry, threads []string) (changed bool) {
	for _, t := range process.GetTc().GetTimers().GetPosix() {
		if t.GetItSigevNotify()&notifyThread != 0 && !slices.Contains(threads, path.Join(Images, fmt.Sprintf("core-%d.img", t.GetNotifyThreadId()))) {
			*t.ItSigevNotify, t.NotifyThreadId, changed = notifyNone, nil, true
		}
	}
	return changed
}

// interruptWait has a select or ppoll with a timeout fail with EINTR, as CRIU has
// poll, epoll_wait and nanosleep do, so that its caller reads the clock again. CRIU
// would restart these with the time that they had left.
func interruptWait(thread *core.CoreEntry) bool {
	const syscallBytes = 2 // on x86-64
	r := thread.GetThreadInfo().GetGpregs()
	call := r.GetOrigAx()
	timeout := map[uint64]uint64{sysSelect: r.GetR8(), sysPselect: r.GetR8(), sysPpoll: r.GetDx()}[call]
	// The instruction leaves the address after it in rcx, so this one is to be run again.
	if timeout == 0 || r.GetIp()+syscallBytes != r.GetCx() {
		return false
	}
	failure := -int64(unix.EINTR)
	*r.Ax, *r.Ip = uint64(failure), r.GetCx()
	return true
}
