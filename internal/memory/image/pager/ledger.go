package pager

import (
	"errors"
	"slices"
)

// ErrUnsure ends a process tree that might otherwise read a wrong page.
var ErrUnsure = errors.New("it freed memory while it forked or grew a mapping, and the kernel does not say which came first")

// A ledger says which of a process's missing pages hold the snapshot's memory.
//
// The kernel reports a change to the memory map after it has let other threads
// make theirs, so events come in any order. Extents therefore never move, and
// are never added: each event only takes some away, which gives one result in
// every order. Pages are filled before the process may move them (see Intercept).
//
// Only a fork cares about order, and only among the events since the ledger last settled.
type ledger struct {
	extents Extents

	busy, forked bool    // there has been an event, or a fork, since the ledger settled
	doubted      Extents // what a child forked meanwhile may or may not have
	landed       Extents // where a mapping that has moved meanwhile may lie
	// contested is the shared pages that a mapping has been free to grow over, had they been
	// unmapped just before.
	contested Extents
	immovable Extents // unsure pages that a call has been free to move

	marks, settledMarks int          // how many the process has been given (see marks.go), and had when the ledger settled
	freed               []freeing    // since then; at most maxFreeings
	inherited           *inheritance // of a child whose marks have yet to be read
}

// A freeing is a removal that may have come before a fork or after it.
type freeing struct {
	pages Extents // as a child has them that was forked before
	when  period
}

// An inheritance is the freeings around a child's fork, and the bounds on how many marks it has.
type inheritance struct {
	freed       []freeing
	least, most int
}

// maxFreeings bounds those that are kept. A child is in doubt of any further ones.
const maxFreeings = 1024

// settle says that every change so far has been reported. It drops the extents that have really
// been unmapped. Each has been as a whole or not at all, so survives is asked about its first page.
// It returns ErrUnsure if it cannot tell.
func (l *ledger) settle(survives func(page uint64, contested bool) (bool, error)) error {
	isUnmapped := func(e Extent) bool { return e.unmapped }
	l.forked, l.doubted, l.settledMarks, l.freed = false, nil, l.marks, nil
	for _, area := range l.landed {
		for _, e := range l.extents.Within(area.Start, area.End) {
			if e.unsure = true; e.unmapped && area.unsure { // a mapping that is found there may be either
				l.extents = l.extents.with(Extents{e})
			} else if e.unmapped {
				l.forget(e.Start, e.End)
			}
		}
	}
	if slices.ContainsFunc(l.extents, isUnmapped) {
		// What has been found out stays true, even if a further change cuts this short.
		var err error
		kept := make(Extents, 0, len(l.extents))
		for _, e := range l.extents {
			stays := true
			if e.unmapped && err == nil {
				stays, err = survives(e.Start, len(l.contested.Within(e.Start, e.Start+pageSize)) > 0)
				if err == ErrUnsure {
					stays, e.unsure, err = true, true, nil
				}
				e.unmapped = err != nil
			}
			if stays || err != nil {
				kept = append(kept, e)
			} else {
				l.contested = l.contested.Without(e.Start, e.End)
			}
		}
		if l.extents = kept; err != nil {
			return err
		}
	}
	l.busy, l.landed = false, nil
	return nil
}

func (l *ledger) doubt(start, end uint64) {
	l.doubted = l.doubted.with(l.extents.Within(start, end))
}

// remove notes that pages read as zeros from now on.
func (l *ledger) remove(start, end uint64, when period) {
	if pages := l.extents.Within(start, end); len(l.freed) == maxFreeings {
		l.doubt(start, end)
	} else if len(pages) > 0 {
		l.freed = append(l.freed, freeing{l.forChild(pages), when})
	}
	l.busy = true
	l.forget(start, end)
}

// wantsMark reports whether the last freeing is dated by a mark that is yet to be made.
func (l *ledger) wantsMark() bool {
	return len(l.freed) > 0 && l.freed[len(l.freed)-1].when.until == l.marks+1
}

// forget drops pages that will not be asked for.
func (l *ledger) forget(start, end uint64) {
	l.extents, l.contested = l.extents.Without(start, end), l.contested.Without(start, end)
}

// unmap marks pages for settle to look at. It fails if a child may have been given them
// in place of another mapping's zeros.
func (l *ledger) unmap(start, end uint64) error {
	if l.forked && len(l.contested.Within(start, end)) > 0 {
		return ErrUnsure
	}
	l.busy = true
	if marked := l.extents.Within(start, end); len(marked) > 0 {
		for i := range marked {
			marked[i].unmapped = true
		}
		l.extents = slices.Concat(l.extents.Within(0, start), marked, l.extents.Within(end, ^uint64(0)))
	}
	return nil
}

// remap notes a move of filled pages, which came before the mark until. The mapping may now be as long as grown.
// What lay there before is gone, though that may not have been reported yet.
func (l *ledger) remap(from, to, length, grown uint64, until int) error {
	if len(l.immovable.Within(from, from+length)) > 0 {
		return ErrUnsure
	}
	l.remove(from, from+length, period{until: until})
	l.remove(to, to+length, period{until: until})
	l.doubt(to, to+grown)
	return nil
}

// land notes that a mapping which has moved to start reaches to end, or perhaps as far as limit.
func (l *ledger) land(start, end, limit uint64) {
	l.landed = Extents{{Start: start, End: max(end, limit), unsure: true}}.with(l.landed).with(Extents{{Start: start, End: end}})
}

// forChild returns extents as a child has them. Where they were unmapped before its fork it has no mapping
// that faults, unless another may have moved or grown there.
func (l *ledger) forChild(extents Extents) Extents {
	extents = slices.Clone(extents)
	for i, e := range extents {
		overlaid := len(l.contested.Within(e.Start, e.End)) > 0 || len(l.landed.Within(e.Start, e.End)) > 0
		extents[i].unsure, extents[i].unmapped = e.unsure || overlaid, false
	}
	return extents
}

// fork returns a child's ledger, which is unsure of all that has been freed until inherit is called. Events that are reported
// later need no such doubt: pages are removed only once that has been reported, and where they were unmapped the child has no mapping.
func (l *ledger) fork() ledger {
	l.busy, l.forked = true, true
	unmapped := slices.DeleteFunc(slices.Clone(l.extents), func(e Extent) bool { return !e.unmapped })
	extents := l.extents.with(l.forChild(unmapped)).with(l.doubted.asUnsure(true))
	for _, f := range l.freed {
		extents = extents.with(f.pages.asUnsure(true))
	}
	inherited := inheritance{slices.Clone(l.freed), l.settledMarks, l.marks}
	if l.inherited != nil {
		inherited.least, inherited.most = l.inherited.least, l.inherited.most
	}
	return ledger{extents: extents, busy: true, inherited: &inherited}
}

// inherit takes the bounds on the marks that a child was forked with.
func (l *ledger) inherit(lowest, highest int) {
	for _, f := range l.inherited.freed {
		for _, e := range f.pages {
			if lowest >= f.when.until {
				l.forget(e.Start, e.End)
			} else if highest < f.when.from {
				l.extents = l.extents.with(l.extents.Within(e.Start, e.End).asUnsure(e.unsure))
			}
		}
	}
	l.marks, l.inherited = lowest, nil
}
