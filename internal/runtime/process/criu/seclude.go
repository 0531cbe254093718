package criu

import (
	"fmt"
	"io/fs"
	"os"
	"path"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"

	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// Seclude gives each thread of an unpacked checkpoint the account's Capabilities, which one of an earlier release lacks.
func Seclude(jail *os.Root, account warden.Account) error {
	if account.Capabilities() == 0 {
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
				set := []uint32{account.Capabilities(), 0}
				rights.CapInh, rights.CapPrm, rights.CapEff, rights.CapAmb = set, set, set, set
				rights.Secbits = new(rights.GetSecbits() | warden.BadgeBits)
			}
		}
		if err := s.encode(name, image); err != nil {
			return err
		}
	}
	return err
}
