// Package cookie signs the cookies that gateways give to buyers, so that any node can trust one without asking another.
package cookie

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"hash"
	"iter"
	"sync"
)

const (
	// MaxPayload is the most bytes that one cookie carries.
	MaxPayload = 160
	tagBytes   = 16
)

var encoding = base64.RawURLEncoding.Strict()

// A Signer makes and checks the cookies of one name for one function. A buyer can read their payload, but not change it.
// It is safe for concurrent use.
type Signer struct {
	name string
	keys []*sync.Pool // of *keyed; the first signs
}

type keyed struct {
	mac     hash.Hash
	scratch [MaxPayload + sha256.Size]byte
	tag     [sha256.Size]byte
}

// NewSigner signs under the first secret, and accepts any of them. It needs at least one.
func NewSigner(secrets [][]byte, name, function string) *Signer {
	s := &Signer{name: name}
	for _, secret := range secrets {
		derive := hmac.New(sha256.New, secret)
		derive.Write([]byte(name + "=" + function))
		key := derive.Sum(nil)
		s.keys = append(s.keys, &sync.Pool{New: func() any { return &keyed{mac: hmac.New(sha256.New, key)} }})
	}
	return s
}

func (k *keyed) tagOf(payload []byte) []byte {
	k.mac.Reset()
	k.mac.Write(payload)
	return k.mac.Sum(k.tag[:0])[:tagBytes]
}

// Append adds "name=value" to dst. The payload has MaxPayload bytes at most.
func (s *Signer) Append(dst, payload []byte) []byte {
	k := s.keys[0].Get().(*keyed)
	defer s.keys[0].Put(k)
	signed := append(k.scratch[:0], payload...)
	return encoding.AppendEncode(append(append(dst, s.name...), '='), append(signed, k.tagOf(signed)...))
}

// mostTried bounds what a request with many cookies of our name costs. A browser has one for each path.
const mostTried = 3

// Find appends to dst the payload of the first genuine cookie in a request's Cookie fields.
// With former, it was signed under an earlier secret, and should be given anew.
func (s *Signer) Find(dst []byte, fields [][]byte) (payload []byte, former, ok bool) {
	tried := 0
	for value := range s.values(fields) {
		for i, keys := range s.keys {
			if payload, ok = open(keys, dst, value); ok {
				return payload, i > 0, true
			}
		}
		if tried++; tried == mostTried {
			break
		}
	}
	return nil, false, false
}

func (s *Signer) values(fields [][]byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, field := range fields {
			for pair := range bytes.SplitSeq(field, []byte(";")) {
				name, value, _ := bytes.Cut(bytes.TrimSpace(pair), []byte("="))
				if string(name) == s.name && !yield(value) {
					return
				}
			}
		}
	}
}

func open(keys *sync.Pool, dst, value []byte) (payload []byte, ok bool) {
	if len(value) > encoding.EncodedLen(MaxPayload+tagBytes) {
		return nil, false
	}
	k := keys.Get().(*keyed)
	defer keys.Put(k)
	n, err := encoding.Decode(k.scratch[:], value)
	if n -= tagBytes; err != nil || n < 0 || !hmac.Equal(k.scratch[n:n+tagBytes], k.tagOf(k.scratch[:n])) {
		return nil, false
	}
	return append(dst, k.scratch[:n]...), true
}
