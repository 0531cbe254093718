package main

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/forktree/forktree/sdk"
)

type cart struct {
	Key      uint64 `json:"key"`
	Quantity uint64 `json:"quantity"`
}

type order struct {
	Order      string
	Key        uint64
	Quantity   uint64
	TotalCents uint64
	Digest     uint64
	Versions   []uint64
	Venue      string

	replies []byte        // of its calls, as JSON
	waiting time.Duration // spent on calls and the payment, which come on top of the service time
}

// A workspace is what one checkout needs while it is open. They are reused, to make less garbage.
type workspace struct {
	buffer   bytes.Buffer
	versions []uint64
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// extras follow each sale. Files with build tags add them, so that the plain
// checkout carries none of their code.
var extras []func(*shop, *http.Request, *order) error

var (
	errPayment = errors.New("the payment failed")
	errCall    = errors.New("a call failed")
)

var started = time.Now()

// now reads one clock, where time.Now reads two.
func now() time.Duration { return time.Since(started) }

func (s *shop) checkout(w http.ResponseWriter, r *http.Request) {
	done := now() + s.serviceTime()
	space := workspaces.Get().(*workspace)
	defer workspaces.Put(space)
	buffer := &space.buffer
	c, err := readCart(r, buffer)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	o := s.sell(c, space)
	s.compute()
	for _, extra := range extras {
		if err := extra(s, r, o); errors.Is(err, errPayment) {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		} else if errors.Is(err, errCall) {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusBadGateway)
			fmt.Fprintf(w, `{"error":"%v","calls":%s}`+"\n", err, o.replies)
			return
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
	}
	buffer.Reset()
	if err := s.receipt.Execute(buffer, o); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Write(s.appendJSON(buffer.AvailableBuffer(), o, buffer.Bytes()))
	s.waitUntil(done + o.waiting)
}

// appendJSON is much cheaper than encoding/json. Nothing here needs escaping,
// since no text comes from the buyer.
func (s *shop) appendJSON(dst []byte, o *order, receipt []byte) []byte {
	dst = append(append(dst, `{"order":"`...), o.Order...)
	dst = strconv.AppendUint(append(dst, `","key":`...), o.Key, 10)
	dst = strconv.AppendUint(append(dst, `,"quantity":`...), o.Quantity, 10)
	dst = strconv.AppendUint(append(dst, `,"total_cents":`...), o.TotalCents, 10)
	dst = appendHex(append(dst, `,"digest":"`...), o.Digest)
	dst = append(dst, `","versions":[`...)
	for i, version := range o.Versions {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = strconv.AppendUint(dst, version, 10)
	}
	dst = append(dst, ']')
	if len(s.changes) > 0 {
		dst = strconv.AppendUint(append(dst, `,"data_version":`...), s.version, 10)
	}
	dst = append(append(dst, `,"receipt":"`...), receipt...)
	dst = append(dst, '"')
	if o.replies != nil {
		dst = append(append(dst, `,"calls":`...), o.replies...)
	}
	return append(dst, "}\n"...)
}

// compute is real work on a core: each step needs the one before.
func (s *shop) compute() {
	x := s.computed.Load() | 1
	for range s.steps {
		x = (x ^ x>>15) * 0x2c1b3c6d
	}
	s.computed.Store(x)
}

// waitUntil stands for the rest of a checkout's work. Every wait ends a little
// late, so each is cut short by as much as the last one was late.
func (s *shop) waitUntil(done time.Duration) {
	const mostMadeUp = 250 * time.Microsecond // more than this is a busy machine, which should show
	done -= time.Duration(s.overslept.Swap(0))
	if left := done - now(); left > 0 {
		sdk.Block(left)
		s.overslept.Store(int64(min(now()-done, mostMadeUp)))
	}
}

func readCart(r *http.Request, buffer *bytes.Buffer) (cart, error) {
	c := cart{Quantity: 1}
	buffer.Reset()
	_, err := buffer.ReadFrom(r.Body)
	if err == nil && buffer.Len() > 0 {
		err = json.Unmarshal(buffer.Bytes(), &c)
	} else if err == nil {
		query := r.URL.Query()
		err = errors.Join(readNumber(query, "key", &c.Key), readNumber(query, "quantity", &c.Quantity))
	}
	if err == nil && (c.Quantity < 1 || c.Quantity > 100) {
		err = errors.New("quantity must be from 1 to 100")
	}
	return c, err
}

func (s *shop) sell(c cart, space *workspace) *order {
	i, state := c.Key%s.offers, mix(c.Key)
	first, size := s.showOf(i)
	space.versions = slices.Grow(space.versions[:0], int(s.lookups))[:s.lookups]
	o := &order{
		Key:      c.Key,
		Quantity: c.Quantity,
		Order:    string(appendHex(make([]byte, 0, 32), rand.Uint64(), rand.Uint64())),
		Versions: space.versions,
		Venue:    s.find(i).venue.name,
	}
	for n := range o.Versions {
		offer := s.find(i)
		o.TotalCents += (offer.priceCents + offer.venue.feeCents) * c.Quantity
		o.Versions[n] = offer.version
		state = mix(state ^ word(offer.seal, state%s.randomWords))
		i = first + state%size
	}
	o.Digest = state
	for range s.writes {
		state = mix(state)
		s.find(first + state%size).sold.Add(c.Quantity)
	}
	return o
}

func (s *shop) checksum(w http.ResponseWriter, r *http.Request) {
	from, count := uint64(0), s.offers
	query := r.URL.Query()
	if err := errors.Join(readNumber(query, "from", &from), readNumber(query, "count", &count)); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	from = min(from, s.offers)
	count = min(count, s.offers-from)
	var sum uint64
	for n := range count {
		o := s.find(from + n)
		sum = mix(mix(mix(sum^o.priceCents)^o.version) ^ o.venue.feeCents)
		for _, text := range [...]string{o.sku, o.venue.name, o.seal, o.terms} {
			for ; len(text) >= wordBytes; text = text[wordBytes:] {
				sum = mix(sum ^ word(text, 0))
			}
			for i := range len(text) {
				sum = mix(sum ^ uint64(text[i]))
			}
		}
	}
	w.Header().Set("Content-Type", "application/json")
	fmt.Fprintf(w, `{"offers":%d,"checksum":"%016x"}`+"\n", count, sum)
}

// readNumber leaves value alone if the query does not have the name.
func readNumber(query url.Values, name string, value *uint64) (err error) {
	if query.Has(name) {
		if *value, err = strconv.ParseUint(query.Get(name), 10, 64); err != nil {
			return fmt.Errorf("%s must be a whole number", name)
		}
	}
	return nil
}

func appendHex(dst []byte, words ...uint64) []byte {
	var raw [wordBytes]byte
	for _, w := range words {
		binary.BigEndian.PutUint64(raw[:], w)
		dst = hex.AppendEncode(dst, raw[:])
	}
	return dst
}
