package fleet

import (
	"context"
	"errors"

	"github.com/forktree/forktree/internal/lab/backoffice"
)

// openOffice gives each node a payment provider on its own machine, at one address for all. Nodes
// that share a machine share the first one's.
func (m *machine) openOffice(ctx context.Context) error {
	m.office = backoffice.New(m.Scenario, nil, m.Layout.loopback(0, providerPort))
	switch {
	case !m.office.Audits() || m.Node == NoNode || m.Node > 0 && m.Layout.onLoopback(m.Node) || !m.Layout.firstOnMachine(m.Node):
		return nil
	case m.Journal != "":
		return errors.New("the record of charges does not survive a loss of power; run without --journal, or without payment_ms")
	}
	return m.office.Open(ctx)
}

// firstBuyer gives each machine's generator numbers of its own.
func (m *machine) firstBuyer() uint64 {
	const each = 1 << 32
	if m.Home {
		return uint64(m.Node) * each
	}
	return uint64(len(m.Layout.Nodes)+m.Load.Part) * each
}

// auditCharges compares all providers' charges with what all buyers were told.
func (m *merger) auditCharges() {
	all := backoffice.NewLedger()
	for _, one := range m.summaries {
		if one.Ledger != nil {
			all.Merge(one.Ledger)
		}
	}
	all.Audit(&m.seen)
}
