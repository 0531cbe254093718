package inotify

import (
	"crypto/rand"
	"errors"
	"os"
	"path"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A stage is the root folder of a clone that is stopped.
type stage struct{ *os.Root }

func unusedName(folder string) string { return path.Join(folder, ".forktree-"+rand.Text()) }

// enact gives heard the one call that causes an event, and undoes it afterwards. Only a rename has a second name.
func (s stage) enact(mask uint32, names []string, heard func(call func() error) error) error {
	name, isFolder := names[0], mask&unix.IN_ISDIR != 0
	aside := unusedName(path.Dir(name))
	create := func() error { return s.make(name, isFolder) }
	remove := func() error { return s.Remove(name) }
	move := func(from, to string) error {
		return s.without(from, func() error {
			return s.without(to, func() error {
				return errors.Join(s.make(from, isFolder), heard(func() error { return s.Rename(from, to) }), s.Remove(to), s.RemoveAll(from))
			})
		})
	}
	switch kind := mask &^ unix.IN_ISDIR; kind {
	case unix.IN_CREATE:
		return s.without(name, func() error { return errors.Join(heard(create), remove()) })
	case unix.IN_DELETE:
		return s.without(name, func() error { return errors.Join(create(), heard(remove)) })
	case unix.IN_MOVED_FROM:
		return move(name, append(names, aside)[1])
	case unix.IN_MOVED_TO:
		return move(aside, name)
	case unix.IN_MOVE_SELF:
		return errors.Join(heard(func() error { return s.Rename(name, aside) }), s.Rename(aside, name))
	case unix.IN_DELETE_SELF: // which ended its watch, so this is a stand-in
		return heard(remove)
	default:
		use := func() error { return s.use(name, kind) }
		if info, err := s.Lstat(name); err == nil && (isFolder && info.IsDir() || !isFolder && info.Mode().IsRegular()) {
			return heard(use)
		}
		return s.without(name, func() error { return errors.Join(create(), heard(use), remove()) })
	}
}

// use causes an event that changes nothing.
func (s stage) use(name string, kind uint32) error {
	info, err := s.Lstat(name)
	if err != nil {
		return err
	}
	read, written := time.Unix(info.Sys().(*syscall.Stat_t).Atim.Unix()), info.ModTime()
	switch kind {
	case unix.IN_OPEN, unix.IN_CLOSE_NOWRITE:
		return s.openAndClose(name, os.O_RDONLY)
	case unix.IN_CLOSE_WRITE:
		return s.openAndClose(name, os.O_WRONLY)
	case unix.IN_ACCESS:
		return s.Chtimes(name, read, time.Time{})
	case unix.IN_MODIFY:
		return s.Chtimes(name, time.Time{}, written)
	case unix.IN_ATTRIB:
		return s.Chtimes(name, read, written)
	}
	return errors.ErrUnsupported
}

// without sets aside what has a name, for a while. Its folder keeps its time.
func (s stage) without(name string, do func() error) error {
	folder := path.Dir(name)
	before, err := s.Lstat(folder)
	if err != nil {
		return err
	}
	aside := unusedName(folder)
	if err = s.Rename(name, aside); errors.Is(err, os.ErrNotExist) {
		err = do()
	} else if err == nil {
		err = errors.Join(do(), s.Rename(aside, name))
	}
	return errors.Join(err, s.Chtimes(folder, time.Time{}, before.ModTime()))
}

func (s stage) make(name string, isFolder bool) error {
	if isFolder {
		return s.Mkdir(name, 0o700)
	}
	return s.openAndClose(name, os.O_CREATE|os.O_EXCL)
}

func (s stage) openAndClose(name string, flags int) error {
	file, err := s.OpenFile(name, flags|unix.O_NONBLOCK, 0o600) // the server may hold a lease
	if err != nil {
		return err
	}
	return file.Close()
}
