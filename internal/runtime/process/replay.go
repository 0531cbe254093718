package process

import (
	"io"

	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/process/h2c"
)

// A replay is an upload that can be sent again, until the server has accepted it or over exchange.WholeBytes have been read.
type replay struct {
	upload    *upload
	kept      []byte
	forgotten bool

	begun   bool
	reading chan struct{} // closed once piece and end are set; nil between reads. A read may outlast its stream.
	piece   []byte
	end     error
}

// copyTo reports whether it has written all of the body. It does not wait for the client once the stream has failed.
func (r *replay) copyTo(s *h2c.Stream) bool {
	for piece := r.kept; s.WriteBody(piece, false); piece = r.piece {
		if r.reading == nil {
			if r.end != nil {
				return r.end == io.EOF
			}
			r.begun, r.piece = true, nil
			r.reading = inBackground(func() { r.piece, r.end = r.upload.Next() })
		}
		select {
		case <-r.reading:
			r.reading = nil
		case <-s.Failed():
			return false
		}
		if r.forgotten || s.Accepted() || len(r.kept) > exchange.WholeBytes {
			r.kept, r.forgotten = nil, true
		} else {
			r.kept = append(r.kept, r.piece...)
		}
	}
	return false
}

// close leaves an upload that was never read as it is.
func (r *replay) close() {
	if r.begun {
		r.upload.Close()
	}
	if r.reading != nil {
		<-r.reading
	}
}
