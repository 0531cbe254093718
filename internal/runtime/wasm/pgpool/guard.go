package pgpool

import (
	"errors"
	"strings"

	"github.com/forktree/forktree/internal/abi"
)

var errGuardRefused = errors.New("the server refused the limit on an idle transaction")

// A localGuard decides when a loan behind a pooler must set the limit on an idle
// transaction, and keeps the server's answer to that from the guest. It goes by what the
// server says, so it needs no SQL parser, and holds however a transaction began.
type localGuard struct {
	stream  abi.Stream
	message []byte // the start of the one that is arriving
	due     bool   // a transaction has begun or been rolled back to a savepoint since the limit was set
	pending bool   // the limit has been sent, and its answer has not ended
}

// longestTag is as much of a CommandComplete as tells its command.
const longestTag = len("START TRANSACTION")

// sent notes that the limit is on its way. No other answer may be outstanding.
func (g *localGuard) sent() { g.due, g.pending = false, true }

// filter takes bytes from the server, and returns those that are for the guest.
func (g *localGuard) filter(data []byte) (forGuest []byte, err error) {
	forGuest = data
	for len(data) > 0 {
		n := min(len(data), g.stream.Expected())
		if g.pending {
			forGuest = data[n:]
		}
		g.message = append(g.message, data[:min(n, abi.MessageHeaderBytes+longestTag-len(g.message))]...)
		g.stream.Scan(data[:n], func(kind, last byte) {
			switch {
			case g.pending && kind == 'E':
				err = errGuardRefused
			case kind == 'Z':
				g.pending, g.due = false, g.due && last != outsideTx
			case kind == 'C':
				g.due = g.due || mayClearLocals(string(g.message[abi.MessageHeaderBytes:]))
			}
			g.message = g.message[:0]
		})
		data = data[n:]
	}
	return forGuest, err
}

// mayClearLocals takes a command's tag. After COMMIT AND CHAIN, or ROLLBACK TO, a transaction is still open.
func mayClearLocals(tag string) bool {
	switch strings.TrimSuffix(tag, "\x00") {
	case "BEGIN", "START TRANSACTION", "COMMIT", "ROLLBACK":
		return true
	}
	return false
}
