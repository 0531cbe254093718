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
	"strconv"
	"strings"
	"time"
)

type cart struct {
	Key      uint64 `json:"key"`
	Quantity uint64 `json:"quantity"`
}

type order struct {
	Order      string   `json:"order"`
	Key        uint64   `json:"key"`
	Quantity   uint64   `json:"quantity"`
	TotalCents uint64   `json:"total_cents"`
	Digest     string   `json:"digest"`
	Versions   []uint64 `json:"versions"`
	Receipt    string   `json:"receipt"`
	Venue      string   `json:"-"`
}

// body is reused, which is safe because an instance has one request at a time.
var body bytes.Buffer

func (s *shop) checkout(w http.ResponseWriter, r *http.Request) {
	done := time.Now().Add(s.serviceTime())
	c, err := readCart(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	o := s.sell(c)
	var receipt strings.Builder
	receipt.Grow(96)
	if err := s.receipt.Execute(&receipt, o); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	o.Receipt = receipt.String()
	writeJSON(w, o)
	s.waitUntil(done)
}

// waitUntil stands for the wait on a payment provider. Every sleep ends a little
// late, so each is cut short by as much as the last one was late.
func (s *shop) waitUntil(done time.Time) {
	const mostMadeUp = 250 * time.Microsecond // more than this is a busy machine, which should show
	done = done.Add(-s.overslept)
	if left := time.Until(done); left > 0 {
		time.Sleep(left)
		s.overslept = min(time.Since(done), mostMadeUp)
	} else {
		s.overslept = 0
	}
}

func readCart(r *http.Request) (cart, error) {
	c := cart{Quantity: 1}
	body.Reset()
	_, err := body.ReadFrom(r.Body)
	if err == nil && body.Len() > 0 {
		err = json.Unmarshal(body.Bytes(), &c)
	} else if err == nil {
		query := r.URL.Query()
		err = errors.Join(readNumber(query, "key", &c.Key), readNumber(query, "quantity", &c.Quantity))
	}
	if err == nil && (c.Quantity < 1 || c.Quantity > 100) {
		err = errors.New("quantity must be from 1 to 100")
	}
	return c, err
}

func (s *shop) sell(c cart) *order {
	i, state := c.Key%s.offers, mix(c.Key)
	o := &order{
		Order:    hexOf(rand.Uint64(), rand.Uint64()),
		Key:      c.Key,
		Quantity: c.Quantity,
		Versions: make([]uint64, s.lookups),
		Venue:    s.find(i).venue.name,
	}
	for n := range o.Versions {
		offer := s.find(i)
		o.TotalCents += (offer.priceCents + offer.venue.feeCents) * c.Quantity
		o.Versions[n] = offer.version
		state = mix(state ^ word(offer.seal, state%s.randomWords))
		i = state % s.offers
	}
	o.Digest = hexOf(state)
	for range s.writes {
		state = mix(state)
		s.find(state % s.offers).sold += c.Quantity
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
	writeJSON(w, struct {
		Offers   uint64 `json:"offers"`
		Checksum string `json:"checksum"`
	}{count, hexOf(sum)})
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

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // the SDK's writer cannot fail
}

func hexOf(words ...uint64) string {
	raw := make([]byte, 0, 2*wordBytes)
	for _, w := range words {
		raw = binary.BigEndian.AppendUint64(raw, w)
	}
	return hex.EncodeToString(raw)
}
