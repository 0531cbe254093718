package gateway

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/sys/h2frames"
)

// statusTexts spares each answer an allocation.
var statusTexts = func() (texts [1000]string) {
	for status := range texts {
		texts[status] = strconv.Itoa(status)
	}
	return texts
}()

func (r *h2Request) beginHead(status int) {
	r.head = h2frames.NewBlock()
	r.head.Add(":status", statusTexts[status])
}

// addTo leaves out the space around a value, which HTTP/2 forbids.
func addTo(block *h2frames.Block, name, value string) { block.Add(name, strings.Trim(value, " \t")) }

func (r *h2Request) setTrailer(trailer []abi.Field) {
	for _, field := range trailer {
		if !mayTrail(field) {
			continue
		}
		if r.trailer == nil {
			r.trailer = h2frames.NewBlock()
		}
		addTo(r.trailer, field.Name, field.Value)
	}
}

// writeInHTTP2 sends a whole answer, in one write if it is small.
func (x *Exchange) writeInHTTP2(body []byte, trailer []abi.Field) error {
	r := x.h2
	r.setTrailer(trailer)
	// A stream whose request has not ended is reset after its answer's end, and curl 7 then drops an answer that it has not read yet.
	lingers := !r.dropBody() && !r.ofHog && x.grpcType() == ""
	if !lingers {
		r.endsAfter = len(body)
	}
	defer x.account.waitBehind(r.wire.unread.patience)()
	if err := x.write(body); err != nil || r.sent {
		return err
	}
	if !lingers {
		return x.endInHTTP2()
	}
	_, err := r.Write(nil)
	x.account.awaitClient(lingerTime)
	_, _ = x.conn.Read(nil) // which fails, at the request's end or at the deadline
	return err
}

// endInHTTP2 sends what is left of the answer but its body.
func (x *Exchange) endInHTTP2() error {
	x.account.begin(unix.POLLOUT)
	_, err := x.h2.send(nil, true)
	x.account.end(unix.POLLOUT, 0, err)
	return err
}
