package catalog

import (
	"encoding/json"
	"errors"
	"hash/crc32"
	"os"
	"time"

	"github.com/forktree/forktree/internal/sys/durable"
)

// rewritePause is the wait before a file that could not be written is tried again.
const rewritePause = 5 * time.Second

// remembered is what a node keeps on disk: its past, and places to ask at its next start.
// An old file is a lower bound. One that is lost or damaged counts as empty.
type remembered struct {
	Revision int64    `json:"revision"`
	Epochs   lineage  `json:"epochs,omitempty"`
	Commands []mark   `json:"commands,omitempty"`
	Peers    []string `json:"peers"`
	Sum      uint32   `json:"sum,omitempty"` // of the rest; older versions wrote none
}

func (r remembered) sum() uint32 {
	r.Sum = 0
	return crc32.ChecksumIEEE([]byte(encode(r)))
}

func recall(path string) (r remembered) {
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &r) != nil || r.Sum != 0 && r.Sum != r.sum() {
		return remembered{}
	}
	return r
}

// keepRemembering rewrites the file whenever the fleet's records have changed, and
// once more when the catalog ends. before is what the file held at the start.
func (c *Catalog) keepRemembering(path string, before remembered, replaced func(epoch string)) {
	known := before.Epochs
	for written := before.sum(); ; {
		ended, view := c.Err(), c.View()
		r := before
		// A start that is refused leaves nothing of what its peers told it, since they may be in the wrong history.
		if p, loaded := c.cache.past(); loaded && (c.Registered() || !errors.Is(ended, ErrRolledBack)) {
			if replaced != nil && p.Epochs.replaces(known) {
				replaced(known.current())
			}
			known = p.Epochs
			r = remembered{Revision: p.Revision, Epochs: p.Epochs, Commands: p.Commands}
			if len(p.Commands) == 0 && len(view.Functions) == 0 && len(p.Epochs) < 2 {
				r = remembered{} // a catalog that was never used has nothing to lose
			}
			for _, m := range view.Members {
				if m.Name != c.self.Name {
					r.Peers = append(r.Peers, m.PeerAddr)
				}
			}
		}
		var again <-chan time.Time
		if r.Sum = r.sum(); r.Sum != written {
			if err := durable.WriteFile(path, []byte(encode(r))); err != nil {
				c.log.Debug("the disk's note of the catalog is out of date", "err", err)
				again = time.After(rewritePause)
			} else {
				written = r.Sum
			}
		}
		if ended != nil {
			return
		}
		select {
		case <-view.Stale():
		case <-again:
		case <-c.Done():
		}
	}
}
