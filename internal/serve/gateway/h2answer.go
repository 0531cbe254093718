package gateway

import (
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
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

// sendHints drops them rather than wait for the client, whose request holds a lane.
func (r *h2Request) sendHints(fields []abi.Field) {
	block, size := h2frames.NewBlock(), 0
	block.Add(":status", statusTexts[http.StatusEarlyHints])
	for _, field := range fields {
		if size += len(field.Name) + len(field.Value); mayTrail(field) && size <= h2frames.FrameBytes {
			addTo(block, field.Name, field.Value)
		}
	}
	w := r.wire
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.failure == nil && w.hasRoom() {
		w.add(func(f *http2.Framer) error { return w.blocks.Write(f, r.id, block, false) })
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
