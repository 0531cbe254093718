package criu

import (
	"path"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"

	"github.com/forktree/forktree/internal/runtime/process/criu/inotify"
	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// inotifyQueues takes the names of watched files from CRIU, which has searched for them. The kernel keeps none.
func (s *splitter) inotifyQueues(cell *jail.Cell) ([]inotify.Queue, error) {
	files, err := s.decode("files.img", &fdinfo.FileEntry{})
	if err != nil {
		return nil, err
	}
	paths := map[inotify.Inode]string{}
	for _, entry := range files.Entries {
		for _, w := range entry.Message.(*fdinfo.FileEntry).GetIfy().GetWd() {
			paths[inotify.Inode{Device: uint64(w.GetSDev()), Number: w.GetIIno()}] = path.Join("/", w.GetFHandle().GetPath())
		}
	}
	return inotify.Read(cell, paths)
}
