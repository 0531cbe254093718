package criu

import (
	"bytes"
	"os"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
)

// RenameSockets changes the absolute names of Unix sockets in a jail's checkpoint. CRIU
// binds them again from the jail's root, where a server with its own would not find them.
func RenameSockets(jail *os.Root, rename func(string) string) error {
	s := splitter{root: jail}
	files, err := s.decode("files.img", &fdinfo.FileEntry{})
	if err != nil {
		return err
	}
	for _, entry := range files.Entries {
		if socket := entry.Message.(*fdinfo.FileEntry).GetUsk(); bytes.HasPrefix(socket.GetName(), []byte("/")) {
			name, _, _ := bytes.Cut(socket.Name, []byte{0})
			socket.Name = append([]byte(rename(string(name))), socket.Name[len(name):]...)
		}
	}
	return s.encode("files.img", files)
}
