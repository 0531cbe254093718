package pgpool

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/sqltext"
)

// An escort puts the node's own statements among a guest's, and keeps their answers from it. They leave in the same
// write as the guest's, so they take no round trip, and run even if the node then freezes. They do three things.
//
// Each transaction gets the session's limits as it begins.
//
// A transaction whose guest is still reading does not count as idle.
//
// A pooler may give the server's session to another client whenever no transaction is open. So while a loan may
// have left something there, an empty transaction of the node's, the hold, fills each gap between the guest's.
//
// A turn is the guest's messages up to one that the server answers with ReadyForQuery.
type escort struct {
	session *session

	mu sync.Mutex

	out      abi.Stream
	message  []byte                     // the start of the one that is leaving
	prepared map[string]sqltext.Command // by the statement's name, but for those of the kind Other
	unnamed  []byte                     // the guest's last Parse with no name
	replaced bool                       // a statement of the node's has since dropped that one

	inTurn  bool
	turn    []sqltext.Command
	wrapped bool // the turn runs inside the hold
	inTx    bool // the guest has a transaction; a forecast while answers are outstanding
	unbound bool // that transaction may lack the limits
	began   bool // a BEGIN of the node's followed the last turn
	held    bool // and began the hold; a forecast likewise
	listens bool
	owed    bool    // the commit of a wrapped turn is due
	copying copying // of the outstanding turns

	traces loanTraces

	in      abi.Stream
	replies []reply // outstanding, oldest first; a few for each turn that the sockets' buffers hold
	kind    byte    // of the message that is arriving
	hidden  bool    // from the guest
	row     []byte
}

func newEscort(s *session) *escort {
	return &escort{session: s, prepared: map[string]sqltext.Command{}}
}

// A reply is the server's answer to a turn, or to a statement of the node's.
type reply int

const (
	toGuest    reply = iota
	toWrapped        // the guest's, but for its ReadyForQuery
	toNudged         // likewise, and a nudge supplies that
	toCommit         // of a wrapped turn, which supplies that
	toNode           // a Query
	toHold           // likewise
	toBaseline       // likewise
	toRelease        // which ends with CloseComplete
	toParse          // which ends with ParseComplete
)

// copying says what a Sync would meet. The server ignores one that comes while it takes a COPY.
type copying int

const (
	noCopy  copying = iota
	oneCopy         // alone, whose direction the server has yet to tell
	copyOut         // that one is from the server
	anyCopy
)

// mostPrepared bounds escort.prepared. Behind a pooler, a Bind in a later turn fails if its unnamed Parse was longer than longestParse.
const mostPrepared, longestParse = 256, 64 << 20

func encode(messages ...pgproto3.FrontendMessage) (encoded []byte) {
	for _, message := range messages {
		encoded, _ = message.Encode(encoded) // only a message of a gigabyte fails
	}
	return encoded
}

func query(text string) []byte { return encode(&pgproto3.Query{String: text}) }

// A Conn may be idle for as long as it likes.
const holding = "BEGIN; SET LOCAL " + idleSetting + " = 0"

var (
	plainHold = query(holding)
	// A row says that it listens, and the hold would keep its notifications back.
	askingHold = query(holding + "; SELECT FROM pg_listening_channels() LIMIT 1")
	// The release has no Sync, so the pooler never hears that the session is free. It leaves no statement for a Bind of the guest's to run.
	release = encode(&pgproto3.Parse{Query: "COMMIT"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Close{ObjectType: 'S'})
)

// hold asks only if the guest may listen, since the session can have another client's channels.
func (e *escort) hold() []byte {
	if e.traces.mayListen {
		return askingHold
	}
	return plainHold
}

// outbound takes bytes from the guest, and returns those for the server.
func (e *escort) outbound(data []byte) (out []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	out = e.payCommit(make([]byte, 0, len(data)))
	for len(data) > 0 {
		if !e.inTurn && !e.out.InMessage() && !isCopyPart(data[0]) {
			out = e.beginTurn(out, data)
		}
		piece := data[:min(len(data), e.out.Expected())]
		out, data = append(out, piece...), data[len(piece):]
		most := maxMessageBytes
		if e.session.pooler != nil && bytes.HasPrefix(e.message, []byte("P")) {
			most = longestParse
		}
		e.message = append(e.message, piece[:min(len(piece), most-len(e.message))]...)
		e.out.Scan(piece, func(kind, _ byte) {
			if e.read(kind); endsTurn(kind) {
				out = e.endTurn(out)
			}
			out, e.message = e.payCommit(out), e.message[:0]
		})
	}
	return out
}

func (e *escort) add(out, statement []byte, r reply) []byte {
	e.replies, e.replaced = append(e.replies, r), r != toParse
	return append(out, statement...)
}

func (e *escort) beginTurn(out, data []byte) []byte {
	if look := e.traces.begin(e.session); look != "" {
		out, e.held = e.add(out, query("BEGIN; UNLISTEN *; "+look), toBaseline), true
	}
	// PgBouncer loses count of what follows a COPY, so no hold can.
	e.inTurn, e.wrapped = true, e.held && isLoneCopy(data)
	if e.wrapped {
		out = e.add(out, query("COMMIT; BEGIN;"+e.session.localLimits), toNode) // so that now() is not the hold's
	} else if e.held {
		out = e.add(out, release, toRelease)
	}
	bindsUnnamed := data[0] == 'B' && len(field(data, 1)) == 0
	if probes := e.session.probes; probes != "" && (!bindsUnnamed || e.unnamed != nil) && isHalfATurn(data) {
		if e.session.showFreezes(true); e.inTx {
			probes = strings.ReplaceAll(probes, "SET", "SET LOCAL")
		}
		out = e.add(out, query(probes), toNode)
	}
	if e.held = false; e.replaced && e.unnamed != nil && bindsUnnamed {
		out = e.add(out, e.unnamed, toParse)
	}
	return out
}

// isHalfATurn reports whether the server may begin to work on data, and then wait for more.
func isHalfATurn(data []byte) bool {
	if data[0] == 'Q' {
		return slices.Contains(sqltext.Commands(string(field(data, 0))), sqltext.Copy)
	}
	ends := false
	new(abi.Stream).Scan(data, func(kind, _ byte) { ends = ends || endsTurn(kind) })
	return !ends
}

func isLoneCopy(data []byte) bool {
	return data[0] == 'Q' && slices.Equal(sqltext.Commands(string(field(data, 0))), []sqltext.Command{sqltext.Copy})
}

// field returns one of the strings with which a message begins, or as much of it as there is.
func field(message []byte, index int) (found []byte) {
	rest := message[min(len(message), abi.MessageHeaderBytes):]
	for range index + 1 {
		found, rest, _ = bytes.Cut(rest, []byte{0})
	}
	return found
}

// read notes what the message that has just left will do.
func (e *escort) read(kind byte) {
	whole := len(e.message) < maxMessageBytes
	switch kind {
	case 'Q':
		text := string(field(e.message, 0))
		e.traces.read(e.session, text, whole)
		if e.turn, e.unnamed = append(e.turn, sqltext.Commands(text)...), nil; !whole {
			e.copying = anyCopy
		}
	case 'P':
		name, text := string(field(e.message, 0)), string(field(e.message[:min(len(e.message), maxMessageBytes)], 1))
		e.traces.read(e.session, text, whole)
		delete(e.prepared, name)
		if found := sqltext.Commands(text); len(found) > 0 && found[0] != sqltext.Other && len(e.prepared) < mostPrepared {
			e.prepared[name] = found[0]
		}
		if name == "" {
			if e.unnamed, e.replaced = nil, false; whole || e.session.pooler != nil && len(e.message) < longestParse {
				e.unnamed = bytes.Clone(e.message)
			}
		}
	case 'B':
		e.traces.readArguments(e.session, e.message)
		if command := e.prepared[string(field(e.message, 1))]; command != sqltext.Other {
			e.turn = append(slices.DeleteFunc(e.turn, func(c sqltext.Command) bool { return c == command }), command)
		}
	}
}

func (e *escort) endTurn(out []byte) []byte {
	turn := e.turn
	if e.copying == noCopy && slices.Equal(turn, []sqltext.Command{sqltext.Copy}) && !e.awaitsTurn() {
		e.copying = oneCopy
	} else if e.copying != noCopy || slices.Contains(turn, sqltext.Copy) {
		e.copying = anyCopy
	}
	if e.inTurn, e.turn = false, nil; e.wrapped {
		e.replies = append(e.replies, toWrapped)
		return out
	}
	e.replies = append(e.replies, toGuest)
	// Several statements may fail before the one that begins a transaction.
	mayFallShort := len(turn) > 1 && (!e.inTx || slices.Contains(turn, sqltext.End))
	for _, command := range turn {
		e.inTx = command == sqltext.Begin || e.inTx && command != sqltext.End
		e.unbound = e.unbound || command == sqltext.Begin || command == sqltext.Reset
		e.listens = e.listens || command == sqltext.Listen
	}
	if e.began = false; slices.Contains(turn, sqltext.Copy) {
		return out
	}
	if e.began = (!e.inTx || mayFallShort) && e.traces.any && !e.listens; e.began {
		if e.held = !e.inTx; e.held {
			return e.add(out, e.hold(), toHold)
		}
		out = e.add(out, query("BEGIN"), toNode) // which does nothing within the guest's transaction
	}
	if e.inTx && e.unbound && e.session.localLimits != "" {
		out, e.unbound = e.add(out, query(e.session.localLimits), toNode), false
	}
	return out
}

// spareHolds go before a request to cancel, if a hold is needed and one can follow. The request may come late and hit
// a BEGIN, or even two, since PostgreSQL signals both the process and its group.
func (e *escort) spareHolds() []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.traces.any || e.inTurn || e.wrapped || e.out.InMessage() {
		return nil
	}
	return e.add(e.add(nil, query("BEGIN"), toNode), query("BEGIN"), toNode)
}

func (e *escort) awaitsTurn() bool {
	return slices.Contains(e.replies, toGuest) || slices.Contains(e.replies, toWrapped)
}

// nudge returns a Sync, which only makes the server count a transaction's idle time anew, or nil if none is needed or can follow.
func (e *escort) nudge() []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	last := len(e.replies) - 1
	switch {
	case e.inTurn || e.out.InMessage():
		return nil
	case e.copying == noCopy && e.inTx:
		e.replies = append(e.replies, toNode)
	case e.copying == copyOut && (e.inTx || e.wrapped) && (e.replies[last] == toGuest || e.replies[last] == toWrapped) && !(e.in.InMessage() && e.kind == 'Z'):
		// PgBouncer does not count this Sync, so the guest's turn must not end before it is answered.
		e.replies = slices.Insert(e.replies, last, toNudged)
	default:
		return nil
	}
	return encode(&pgproto3.Sync{})
}

func (e *escort) mustLetGo() bool {
	return e.listens && e.held && len(e.replies) == 0 && !e.out.InMessage()
}

func (e *escort) payCommit(out []byte) []byte {
	if e.mustLetGo() {
		e.began, e.held = false, false
		return e.add(out, query("COMMIT"), toNode)
	}
	if !e.owed || e.out.InMessage() {
		return out
	}
	e.owed, e.began, e.held = false, true, true
	return e.add(e.add(out, query("COMMIT"), toCommit), e.hold(), toHold)
}

// inbound takes bytes from the server, and returns those for the guest in their place. With owed, outbound has something to send.
func (e *escort) inbound(data []byte) (forGuest []byte, owed bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for forGuest = data[:0]; len(data) > 0; {
		if !e.in.InMessage() {
			e.kind, e.hidden = data[0], len(e.replies) > 0 && e.replies[0].hides(data[0])
		}
		piece := data[:min(len(data), e.in.Expected())]
		if e.hidden && e.kind == 'D' && len(e.row) < maxMessageBytes {
			e.row = append(e.row, piece...)
		}
		e.in.Scan(piece, e.arrived)
		if data = data[len(piece):]; !e.hidden {
			forGuest = append(forGuest, piece...)
		}
	}
	return forGuest, e.owed || e.mustLetGo()
}

func (r reply) hides(kind byte) bool {
	switch r {
	case toGuest:
		return false
	case toWrapped, toNudged:
		return kind == 'Z'
	case toCommit:
		return kind == 'C'
	case toRelease, toParse:
		if kind == 'E' { // the server then skips the guest's turn
			return false
		}
	}
	return kind != 'A' && kind != 'S' // a notification, or a parameter's value
}

func (e *escort) arrived(kind, last byte) {
	if len(e.replies) == 0 {
		return
	}
	switch r := e.replies[0]; {
	case kind == 'E':
		for len(e.replies) > 0 && (e.replies[0] == toRelease || e.replies[0] == toParse) {
			e.replies = e.replies[1:]
		}
	case kind == 'H' && e.copying == oneCopy: // CopyOutResponse
		e.copying = copyOut
	case r == toHold && kind == 'D':
		e.listens = true
	case r == toBaseline && kind == 'D':
		e.traces.noteBaseline(e.row[abi.MessageHeaderBytes:])
	case r == toRelease && kind == '3', r == toParse && kind == '1':
		e.replies = e.replies[1:]
	case kind == 'Z':
		e.replies, e.owed = e.replies[1:], e.owed || r == toWrapped
		if (r == toGuest || r == toWrapped) && !e.inTurn && !e.awaitsTurn() {
			e.copying = noCopy
		}
		if r == toGuest && !e.inTurn && !slices.Contains(e.replies, toGuest) {
			e.inTx, e.held = last != outsideTx, e.began && last == outsideTx
		}
	}
}

// isQuiet reports whether no answer is outstanding.
func (e *escort) isQuiet() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.replies) == 0 && !e.in.InMessage()
}
