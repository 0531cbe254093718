package fleet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/forktree/forktree/internal/sys/poll"
)

func (m *machine) readJournal() error {
	if m.Journal == "" {
		return nil
	}
	packed, err := os.ReadFile(m.Journal)
	if err == nil {
		err = decode(packed, &m.summary.Earlier)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read the journal: %w", err)
	}
	return nil
}

// keepJournal never syncs, since that could save what the node had failed to.
func (m *machine) keepJournal(ctx context.Context) {
	for m.Journal != "" && poll.Sleep(ctx, watchPeriod) {
		h := m.checker.SoFar()
		m.steadyHistory(&h)
		err := WriteFile(m.Journal+".new", append(slices.Clip(m.summary.Earlier), h))
		if err == nil {
			err = os.Rename(m.Journal+".new", m.Journal)
		}
		if err != nil {
			m.note("the journal was given up: %v", err)
			return
		}
	}
}
