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

	marks, settledMarks int       // how many the process has been given (see marks.go), and had when the ledger settled
	freed               []freeing // since then; at most maxFreeings
}

// A freeing is a removal that came before every fork whose child has the mark.
type freeing struct {
	start, end uint64
	mark       int
}

// maxFreeings bounds those that are kept. A child is in doubt of any further ones.
const maxFreeings = 64

// settle says that every change so far has been reported. It drops the extents that have really
// been unmapped. Each has been as a whole or not at all, so survives is asked about its first page.
// It returns ErrUnsure if it cannot tell.
func (l *ledger) settle(survives func(page uint64, contested bool) (bool, error)) error {
	isUnmapped := func(e Extent) bool { return e.unmapped }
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
			l.forked, l.doubted = false, slices.DeleteFunc(slices.Clone(kept), func(e Extent) bool { return !e.unmapped })
			return err
		}
	}
	l.busy, l.forked, l.doubted, l.landed = false, false, nil, nil
	l.settledMarks, l.freed = l.marks, nil
	return nil
}

func (l *ledger) doubt(start, end uint64) {
	l.busy, l.doubted = true, l.doubted.with(l.extents.Within(start, end))
}

// remove notes that pages read as zeros from now on.
func (l *ledger) remove(start, end uint64) {
	if len(l.freed) < maxFreeings && len(l.extents.Within(start, end)) > 0 {
		l.freed = append(l.freed, freeing{start, end, l.marks + 1})
	}
	l.doubt(start, end)
	l.forget(start, end)
}

// wantsMark reports whether something has been freed since the last mark.
func (l *ledger) wantsMark() bool { return len(l.freed) > 0 && l.freed[len(l.freed)-1].mark > l.marks }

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
	l.doubt(start, end)
	if marked := l.extents.Within(start, end); len(marked) > 0 {
		for i := range marked {
			marked[i].unmapped = true
		}
		l.extents = slices.Concat(l.extents.Within(0, start), marked, l.extents.Within(end, ^uint64(0)))
	}
	return nil
}

// remap notes a move of filled pages. The mapping may now be as long as grown.
// What lay there before is gone, though that may not have been reported yet.
func (l *ledger) remap(from, to, length, grown uint64) error {
	if len(l.immovable.Within(from, from+length)) > 0 {
		return ErrUnsure
	}
	l.remove(from, from+length)
	l.remove(to, to+length)
	l.doubt(to, to+grown)
	return nil
}

// land notes that a mapping which has moved to start reaches to end, or perhaps as far as limit.
func (l *ledger) land(start, end, limit uint64) {
	l.landed = Extents{{Start: start, End: max(end, limit), unsure: true}}.with(l.landed).with(Extents{{Start: start, End: end}})
}

// fork returns the extents of a child that has at least so many marks. Events that are reported later need no such
// doubt: pages are removed only once that has been reported, and where they were
// unmapped the child has no mapping.
func (l *ledger) fork(marks int) Extents {
	l.busy, l.forked = true, true
	doubted := slices.Clone(l.doubted)
	for _, f := range l.freed {
		if f.mark <= marks {
			doubted = doubted.Without(f.start, f.end)
		}
	}
	for i := range doubted {
		doubted[i].unsure, doubted[i].unmapped = true, false
	}
	return l.extents.with(doubted)
}
