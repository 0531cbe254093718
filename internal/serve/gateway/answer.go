package gateway

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/hop"
)

// answer sends a whole response.
func (x *Exchange) answer(r abi.Response, own ...abi.Field) { x.answerWithTrailer(r, nil, own) }

func (x *Exchange) answerWithTrailer(r abi.Response, trailer, own []abi.Field) {
	x.beginHead(r, own)
	x.endAnswer(r, trailer)
}

// endAnswer follows beginHead, for a whole response.
func (x *Exchange) endAnswer(r abi.Response, trailer []abi.Field) {
	length, known := int64(len(r.Body)), hasBody(r.Status)
	if x.head && known { // Servers leave the body out, which must not be taken for an empty one.
		stated := statedLength(r)
		if stated != exchange.UnknownLength {
			length = stated
		}
		known = length > 0 || stated == 0
	}
	if !hasBody(r.Status) || x.head {
		r.Body, trailer = nil, nil
	}
	switch {
	case len(trailer) > 0 && x.h2 != nil:
	case len(trailer) > 0 && x.inHTTP1() && x.request.Header.IsHTTP11():
		x.addField("Transfer-Encoding", "chunked")
		r.Body = appendLastChunk(appendChunk(nil, r.Body), trailer)
	case known && !x.hidesLength(r.Status):
		x.addField("Content-Length", strconv.FormatInt(length, 10))
	}
	x.endHead(r.Status)
	if x.h2 != nil {
		x.answered = x.writeInHTTP2(r.Body, trailer) == nil
	} else {
		x.answered = x.write(r.Body) == nil
	}
}

// hidesLength is for a success in HTTP/2 while its request goes on. With all of a stated length curl 7 reads no more,
// and so would hear neither of a window for the rest of the request nor of its reset.
func (x *Exchange) hidesLength(status int) bool {
	return x.h2 != nil && x.bodyUnread && !x.upload.isWhole() && !x.head && status < http.StatusMultipleChoices
}

// write sends the head and a body, of which it copies only what goes with the head.
func (x *Exchange) write(body []byte) error {
	first := 0
	if x.inHTTP1() {
		first = min(len(body), keptBuffer/2)
		x.out = append(x.out, body[:first]...)
	}
	x.account.awaitClient(writeTimeout)
	if len(body) > smallRequest {
		x.account.beginTransfer(readingCredit, readingCredit) // at first the kernel's buffers hide whether it reads
	}
	x.hold(cap(body))
	_, err := x.conn.Write(x.out)
	if err == nil && first < len(body) {
		_, err = x.conn.Write(body[first:])
	}
	return err
}

// beginHead puts the platform's own fields after the response's. Of those
// it drops any that HTTP forbids, or that do not pass through.
func (x *Exchange) beginHead(r abi.Response, own []abi.Field) {
	x.addStatus(r.Status)
	typed, dated := x.addFunctionsFields(x.addCookies(r.Header))
	for _, field := range own {
		x.addField(field.Name, field.Value)
	}
	if !dated {
		x.addField("Date", dateOf(time.Now()))
	}
	if !typed && len(r.Body) > 0 && hasBody(r.Status) {
		x.addField("Content-Type", http.DetectContentType(r.Body))
	}
}

// sendInterim sends a head of status 1xx, before the answer's. HTTP/1.0 has none.
func (x *Exchange) sendInterim(status int, fields []abi.Field) (err error) {
	x.addStatus(status)
	x.addFunctionsFields(fields)
	if x.h2 != nil {
		_, err = x.h2.Write(nil)
	} else if x.inHTTP1() && x.request.Header.IsHTTP11() {
		_, err = x.conn.Write(append(x.out, "\r\n"...))
	}
	return err
}

// addStatus begins a head.
func (x *Exchange) addStatus(status int) {
	switch x.out = x.out[:0]; {
	case x.h2 != nil:
		x.h2.beginHead(status)
	case x.memory != nil:
		x.memory.answer = abi.Response{Status: status, Header: make([]abi.Field, 0, usualFields)}
	default:
		x.out = strconv.AppendInt(append(x.out, "HTTP/1.1 "...), int64(status), 10)
		x.out = append(append(append(x.out, ' '), http.StatusText(status)...), "\r\n"...)
	}
}

func (x *Exchange) addFunctionsFields(fields []abi.Field) (typed, dated bool) {
	var named hop.Named
	for _, field := range fields {
		named.Note(field.Name, field.Value)
	}
	for _, field := range fields {
		field.Name = strings.TrimRight(field.Name, " \t") // as RFC 9112, section 5.1, asks of a proxy
		value, valid := oneLine(field.Value)
		if !valid || !httpguts.ValidHeaderFieldName(field.Name) || !passesThrough(field.Name) || named.Has(field.Name) {
			continue
		}
		isType := strings.EqualFold(field.Name, "Content-Type")
		if !isType || value != "" { // an empty type only says not to guess one
			x.addField(field.Name, value)
		}
		dated = dated || strings.EqualFold(field.Name, "Date")
		typed = typed || isType || strings.EqualFold(field.Name, "Content-Encoding") // encoded bytes say nothing of the type
	}
	return typed, dated
}

func (x *Exchange) addField(name, value string) {
	switch {
	case x.h2 != nil:
		addTo(x.h2.head, name, value)
	case x.memory != nil:
		x.memory.addField(name, value)
	default:
		x.out = appendField(x.out, name, value)
	}
}

// endHead leaves in x.out whatever must be written before the body.
func (x *Exchange) endHead(status int) {
	x.answering = true
	x.last = x.last || x.draining.Load() || x.account.wasShed()
	if x.h2 != nil && x.last { // before the answer, on which the client may send its next request
		x.h2.conn.goAway()
	}
	if !x.inHTTP1() {
		return
	}
	x.last = x.last || x.bodyUnread && !x.upload.isWhole()
	if x.last && status != http.StatusSwitchingProtocols {
		x.addField("Connection", "close")
	}
	x.out = append(x.out, "\r\n"...)
}

// answerInPieces sends a response as its body comes. Unless all of that does, the exchange stays unanswered, and so is aborted.
func (x *Exchange) answerInPieces(r abi.Response, body exchange.Body, out *pieceWriter, own []abi.Field) {
	switching := r.Status == http.StatusSwitchingProtocols
	x.beginHead(r, own)
	if x.head || !hasBody(r.Status) && !switching && !out.readsOn {
		// The head is all that the client gets. Its handler goes on without the connection, unless it may be writing an endless body.
		out.early = !x.head && x.upload == nil
		out.complete.Store(out.early)
		r.Body = nil // which is only the first part
		x.endAnswer(r, nil)
		return
	}
	framed := x.h2 != nil || x.request.Header.IsHTTP11()
	for _, field := range r.Header {
		if framed && x.memory == nil && strings.EqualFold(field.Name, "Trailer") && httpguts.ValidHeaderFieldValue(field.Value) {
			x.addField(field.Name, field.Value)
			out.left = exchange.UnknownLength
		}
	}
	if out.mayTrail && framed && x.inHTTP1() {
		out.left = exchange.UnknownLength
	}
	switch {
	case !hasBody(r.Status) && !switching:
		out.left, r.Body = 0, nil
	case switching:
		x.addField("Connection", "Upgrade")
		x.addField("Upgrade", webSocket)
		out.left = exchange.UnknownLength
		fallthrough
	case !framed && out.left == exchange.UnknownLength:
		// A close is all that ends this body, and the kernel would send one for a node that is killed.
		x.last = true
		x.resetOnClose(true)
		defer func() { x.resetOnClose(!x.answered) }()
	case x.hidesLength(r.Status):
	case out.left != exchange.UnknownLength:
		x.addField("Content-Length", strconv.FormatInt(out.left, 10))
	case x.inHTTP1():
		x.addField("Transfer-Encoding", "chunked")
		out.chunked = true
	}
	x.endHead(r.Status)
	x.answered = out.copy(r.Body, body) == nil
}

var errWrongLength = errors.New("the body is not as long as its head says")

// A pieceWriter frames a body for the client.
type pieceWriter struct {
	x        *Exchange
	chunked  bool
	left     int64         // or exchange.UnknownLength
	allowed  int64         // how much more the manifest allows
	patience time.Duration // for each write
	mayTrail bool          // the answer may end in a trailer though it states its length, and the client wants that
	readsOn  bool          // the function may go on reading the request after it has answered

	early    bool        // the answer has ended, in exchange.EarlyEnd or with its head or last byte, and the function goes on
	ending   bool        // it has ended with its last byte, so the function is most likely about to return
	complete atomic.Bool // the client is getting the last of the answer, and no longer cancels the request by leaving
}

func (w *pieceWriter) copy(piece []byte, rest exchange.Body) error {
	var err error
	for err == nil {
		if err := w.writePiece(piece); err != nil {
			return err
		}
		if w.freesClient() {
			w.early, w.ending = true, w.x.memory == nil // a call in memory is answered only when its exchange returns
			w.complete.Store(true)
			return nil
		}
		piece, err = rest.Next()
		if w.early = exchange.IsEarlyEnd(piece, err); w.early {
			w.complete.Store(true)
			err = io.EOF
		}
	}
	switch {
	case w.left == 0 && w.x.h2 == nil: // the client has it all, and may have left for that reason
	case err != io.EOF:
		return err
	case w.left > 0:
		return errWrongLength
	case w.chunked:
		return w.write(appendLastChunk(nil, rest.Trailer()))
	case w.x.h2 != nil:
		w.x.h2.setTrailer(rest.Trailer())
	case w.early: // only the connection's end ends this body
		return w.x.conn.CloseWrite()
	}
	return nil
}

// freesClient reports whether, once it has the latest piece, the client may send its next request, or leave only because it has been told to.
func (w *pieceWriter) freesClient() bool {
	return w.left == 0 && w.x.h2 == nil && !w.x.request.Header.ConnectionClose() && (w.x.upload == nil || w.x.upload.isWhole())
}

// chunkOverhead is the most that appendChunk adds to a piece.
const chunkOverhead = len("10000\r\n\r\n")

// writePiece sends the head too, if that is still in x.out.
func (w *pieceWriter) writePiece(piece []byte) error {
	w.allowed -= int64(len(piece))
	if w.allowed < 0 {
		return exchange.ErrTooLarge
	}
	if w.left != exchange.UnknownLength {
		if int64(len(piece)) > w.left {
			return errWrongLength
		}
		w.left -= int64(len(piece))
		w.complete.Store(w.left == 0 && w.readsOn || w.freesClient()) // the client may leave before the write returns
	}
	x := w.x
	if !w.chunked && len(x.out) == 0 {
		return w.write(piece)
	}
	buffer := pieceBuffers.Get().(*[exchange.PieceBytes]byte)
	defer pieceBuffers.Put(buffer)
	for len(piece)+len(x.out) > 0 {
		out := append(buffer[:0], x.out...)
		size := min(len(piece), max(0, len(buffer)-len(out)-chunkOverhead))
		if w.chunked {
			out = appendChunk(out, piece[:size])
		} else {
			out = append(out, piece[:size]...)
		}
		x.out, piece = x.out[:0], piece[size:]
		if err := w.write(out); err != nil {
			return err
		}
	}
	return nil
}

func (w *pieceWriter) write(p []byte) error {
	err := w.x.conn.SetWriteDeadline(time.Now().Add(w.patience))
	if err == nil {
		err = w.x.hangUp.ctx.Err() // an abort's deadline may just have been replaced
	}
	if err == nil && w.x.h2 != nil { // where even an empty write sends the head
		_, err = w.x.h2.Write(p)
	} else if err == nil {
		_, err = w.x.conn.Write(p)
	}
	return err
}

func appendChunk(dst, piece []byte) []byte {
	if len(piece) == 0 {
		return dst
	}
	dst = append(strconv.AppendInt(dst, int64(len(piece)), 16), "\r\n"...)
	return append(append(dst, piece...), "\r\n"...)
}

func appendLastChunk(dst []byte, trailer []abi.Field) []byte {
	dst = append(dst, "0\r\n"...)
	for _, field := range trailer {
		if mayTrail(field) {
			dst = appendField(dst, field.Name, field.Value)
		}
	}
	return append(dst, "\r\n"...)
}

func mayTrail(f abi.Field) bool {
	return httpguts.ValidHeaderFieldName(f.Name) && httpguts.ValidHeaderFieldValue(f.Value) &&
		httpguts.ValidTrailerHeader(f.Name) && passesThrough(f.Name)
}

func hasBody(status int) bool {
	return !slices.Contains([]int{http.StatusSwitchingProtocols, http.StatusNoContent, http.StatusNotModified}, status)
}

func statedLength(r abi.Response) int64 {
	for _, field := range r.Header {
		if strings.EqualFold(field.Name, "Content-Length") {
			if length, err := strconv.ParseUint(field.Value, 10, 63); err == nil {
				return int64(length)
			}
		}
	}
	return exchange.UnknownLength
}

// oneLine turns the line breaks in a field's value into spaces, as net/http does.
func oneLine(value string) (_ string, valid bool) {
	if httpguts.ValidHeaderFieldValue(value) {
		return value, true
	}
	value = strings.ReplaceAll(strings.ReplaceAll(value, "\r", " "), "\n", " ")
	return value, httpguts.ValidHeaderFieldValue(value)
}

func appendField(dst []byte, name, value string) []byte {
	return append(append(append(append(dst, name...), ": "...), value...), "\r\n"...)
}

type date struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[date]

func dateOf(now time.Time) string {
	d := lastDate.Load()
	if d == nil || d.second != now.Unix() {
		d = &date{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(d)
	}
	return d.text
}
