package widegcm

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/cpuid/v2"
)

var errOpen = errors.New("message authentication failed")

type wide struct {
	cipher.AEAD // the standard one
	keys        keys
}

type roundKeys [11][aes.BlockSize]byte

// The assembly knows the layout of keys and of state.
type keys struct {
	rounds roundKeys
	powers [GroupSize / aes.BlockSize]element // of the hash key, the highest first
}

// A state is how far a message has come. Both blocks have their bytes reversed.
type state struct{ counter, hash [aes.BlockSize]byte }

//go:noescape
func expandKey(key *[KeySize]byte, rounds *roundKeys)

// step adds size bytes of key stream to src, giving dst, and takes as many of hashed into
// the hash. Each group of hashed is read before that of dst is written.
//
//go:noescape
func step(k *keys, s *state, dst, src, hashed *byte, size int)

func widen(standard cipher.AEAD, block cipher.Block, key [KeySize]byte) cipher.AEAD {
	if !cpuid.CPU.Supports(cpuid.AESNI, cpuid.AVX2, cpuid.VAES, cpuid.VPCLMULQDQ) {
		return standard
	}
	w := &wide{AEAD: standard}
	expandKey(&key, &w.keys.rounds)
	var h [aes.BlockSize]byte
	block.Encrypt(h[:], h[:])
	first := element{binary.BigEndian.Uint64(h[8:]), binary.BigEndian.Uint64(h[:8])}.timesX()
	power := first
	for i := range slices.Backward(w.keys.powers[:]) {
		w.keys.powers[i] = power
		power = power.dot(first)
	}
	return w
}

func takesFastWay(nonce []byte, size int, additional []byte) bool {
	return len(nonce) == NonceSize && size > 0 && size < 1<<32 && size%GroupSize == 0 && len(additional) == 0
}

// Seal hashes each group while it encrypts the next.
func (w *wide) Seal(dst, nonce, plain, additional []byte) []byte {
	size := len(plain)
	if !takesFastWay(nonce, size, additional) {
		return w.AEAD.Seal(dst, nonce, plain, additional)
	}
	all := slices.Grow(dst, size+TagSize)[:len(dst)+size]
	out := all[len(dst):]
	var idle [GroupSize]byte // zeros, which leave an empty hash as it is
	s := state{counter: counter(nonce, 2)}
	step(&w.keys, &s, &out[0], &plain[0], &idle[0], GroupSize)
	if size > GroupSize {
		step(&w.keys, &s, &out[GroupSize], &plain[GroupSize], &out[0], size-GroupSize)
	}
	step(&w.keys, &s, &idle[0], &idle[0], &out[size-GroupSize], GroupSize)
	tag := w.tag(s.hash, nonce, size)
	return append(all, tag[:]...)
}

func (w *wide) Open(dst, nonce, sealed, additional []byte) ([]byte, error) {
	size := len(sealed) - TagSize
	if !takesFastWay(nonce, size, additional) {
		return w.AEAD.Open(dst, nonce, sealed, additional)
	}
	all := slices.Grow(dst, size)[:len(dst)+size]
	out := all[len(dst):]
	s := state{counter: counter(nonce, 2)}
	step(&w.keys, &s, &out[0], &sealed[0], &sealed[0], size)
	if tag := w.tag(s.hash, nonce, size); subtle.ConstantTimeCompare(tag[:], sealed[size:]) != 1 {
		clear(out)
		return nil, errOpen
	}
	return all, nil
}

// tag takes one more step, over a group that is zero but for its last block. That hashes the
// lengths, and leaves the tag's mask in the first block.
func (w *wide) tag(hash [aes.BlockSize]byte, nonce []byte, size int) (tag [TagSize]byte) {
	var group [GroupSize]byte
	last := group[GroupSize-aes.BlockSize:]
	binary.BigEndian.PutUint64(last[8:], 8*uint64(size))
	slices.Reverse(hash[:])
	subtle.XORBytes(last, last, hash[:])
	s := state{counter: counter(nonce, 1)}
	step(&w.keys, &s, &group[0], &group[0], &group[0], GroupSize)
	slices.Reverse(s.hash[:])
	subtle.XORBytes(tag[:], s.hash[:], group[:TagSize])
	return tag
}

func counter(nonce []byte, n uint32) (block [aes.BlockSize]byte) {
	copy(block[:], nonce)
	binary.BigEndian.PutUint32(block[NonceSize:], n)
	slices.Reverse(block[:])
	return block
}

// An element belongs to POLYVAL's field, in which GHASH needs no reversal of bits: see
// RFC 8452, appendix A. Its methods take the same time whatever its value.
type element struct{ low, high uint64 }

// modulusHigh is the terms x^127, x^126 and x^121 of the field's polynomial. The others are x^128 and 1.
const modulusHigh = 0xc2 << 56

func (e element) timesX() element {
	carry := -(e.high >> 63)
	return element{e.low<<1 ^ carry&1, (e.high<<1 | e.low>>63) ^ carry&modulusHigh}
}

func (e element) overX() element {
	odd := -(e.low & 1)
	return element{e.low>>1 | e.high<<63, e.high>>1 ^ odd&(1<<63|modulusHigh>>1)}
}

// dot returns the product, divided by x^128.
func (e element) dot(other element) (product element) {
	for _, word := range []uint64{other.low, other.high} {
		for bit := range 64 {
			set := -(word >> bit & 1)
			product = element{product.low ^ e.low&set, product.high ^ e.high&set}.overX()
		}
	}
	return product
}
