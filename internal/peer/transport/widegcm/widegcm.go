// Package widegcm is AES-128-GCM on 256-bit vectors, which Go's own does not use.
//
// Only the bulk of the work is done here: messages of whole groups, with no additional
// data. The rest, and everything on other processors, is left to crypto/cipher. Both
// give the same bytes, so either can open what the other has sealed.
package widegcm

import (
	"crypto/aes"
	"crypto/cipher"
)

const (
	// KeySize, NonceSize and TagSize are in bytes.
	KeySize, NonceSize, TagSize = 16, 12, 16

	// GroupSize divides the length of every message that takes the fast way.
	GroupSize = 16 * aes.BlockSize
)

// New returns the cipher for a key.
func New(key [KeySize]byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	standard, err := cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	return widen(standard, block, key), nil
}
