package criu

import (
	"fmt"
	"io/fs"
	"os"
	"path"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"

	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// Seclude gives each thread of an unpacked checkpoint the account's SavedGID.
func Seclude(jail *os.Root, account warden.Account) error {
	if account.SavedGID() == account.GID {
		return nil
	}
	s := splitter{root: jail}
	threads, err := fs.Glob(jail.FS(), path.Join(Images, "core-*.img"))
	for _, thread := range threads {
		name := path.Base(thread)
		image, err := s.decode(name, &core.CoreEntry{})
		if err != nil {
			return fmt.Errorf("reading %s: %w", name, err)
		}
		for _, entry := range image.Entries {
			if rights := entry.Message.(*core.CoreEntry).GetThreadCore().GetCreds(); rights != nil { // a zombie has none
				rights.Sgid = new(account.SavedGID())
			}
		}
		if err := s.encode(name, image); err != nil {
			return err
		}
	}
	return err
}
