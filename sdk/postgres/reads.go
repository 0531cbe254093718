package postgres

import (
	"fmt"
	"hash/maphash"

	"github.com/jackc/pgx/v5"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/sqltext"
	"github.com/forktree/forktree/sdk/internal/host"
)

// rowSeed is in the snapshot, so the same rows have the same digest in every life.
var rowSeed = maphash.MakeSeed()

// A watchedRead is a statement whose rows may be, or replace, data in the snapshot.
type watchedRead struct {
	done     func(host.Result)
	isReload bool
	stream   abi.Stream
	row      maphash.Hash
	sum      uint64 // of the rows' hashes, in any order
}

func (w *watchedRead) follow(answer []byte) {
	for len(answer) > 0 {
		n := min(len(answer), w.stream.Expected())
		w.row.Write(answer[:n])
		w.stream.Scan(answer[:n], func(kind, _ byte) {
			if kind == 'D' {
				w.sum += w.row.Sum64()
			}
			w.row.Reset()
		})
		answer = answer[n:]
	}
}

// checkWrite fails the socket if the statement is a write that may not be made now.
func (s *socket) checkWrite(statement string) {
	if verb := sqltext.Change(statement); verb != "" {
		if err := host.MayWrite(s.database, verb, ""); err != nil {
			s.fail(err)
		}
	}
}

// beginQuery comes before a lone statement. Whatever else a socket sends is taken to write.
func (s *socket) beginQuery(query pgx.TraceQueryStartData) {
	s.checkWrite(query.SQL)
	var watched *watchedRead
	harmless := sqltext.Begins(query.SQL)
	if sqltext.Reads(query.SQL) {
		arguments := func() []byte { return fmt.Appendf(nil, "%#v", query.Args) }
		watcher := host.Watch(host.Read{From: s.database, Subject: s.database + " " + query.SQL, Arguments: arguments})
		if harmless = watcher.Harmless || !sqltext.CallsFunction(query.SQL); watcher.Done != nil {
			watched = &watchedRead{done: watcher.Done, isReload: watcher.IsReload}
			watched.row.SetSeed(rowSeed)
		}
	}
	s.mu.Lock()
	earlier := s.watched
	s.harmless, s.watched = harmless, watched
	s.mu.Unlock()
	if earlier != nil { // its rows were never closed
		earlier.done(host.Result{Outcome: host.Failed})
	}
}

func (s *socket) endQuery(err error) {
	s.mu.Lock()
	watched := s.watched
	s.harmless, s.watched = false, nil
	s.mu.Unlock()
	switch {
	case watched == nil:
	case err != nil:
		watched.done(host.Result{Outcome: host.Failed})
	default:
		watched.done(host.Result{Outcome: host.Data, Digest: watched.sum})
	}
}
