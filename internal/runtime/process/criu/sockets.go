package criu

import (
	"bytes"
	"slices"
	"strings"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"

	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// rootSockets is for a server with a root of its own. CRIU binds a Unix socket's
// name again from the jail's root, where the server would not find it.
func (s *splitter) rootSockets() error {
	files, err := s.decode("files.img", &fdinfo.FileEntry{})
	if err != nil {
		return err
	}
	for _, entry := range files.Entries {
		socket := entry.Message.(*fdinfo.FileEntry).GetUsk()
		shared := slices.ContainsFunc(warden.ImageMounts, func(folder string) bool { return strings.HasPrefix(string(socket.GetName()), folder+"/") })
		if bytes.HasPrefix(socket.GetName(), []byte("/")) && !shared {
			socket.Name = append([]byte(warden.ImageRoot), socket.Name...)
		}
	}
	return s.encode("files.img", files)
}
