package snapshot

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
)

// A Key wraps the keys of stored copies. Each copy is encrypted under a random key of
// its own, which its file holds only wrapped. Chunks are hashed before they are
// encrypted, so no key has any part in a snapshot's name, or in what travels.
type Key [32]byte

const (
	cipherOverhead = 12 + 16 // bytes: AES-GCM's nonce and tag
	wrappedKeySize = len(Key{}) + cipherOverhead
)

// ErrUnknownKey is wrapped, beside ErrBadFile, by the error for a copy that may well be sound.
var ErrUnknownKey = errors.New("none of this node's keys opens it; if the join token has changed, start the node with --former-token-file")

func (k Key) cipher() cipher.AEAD {
	block, err := aes.NewCipher(k[:])
	if err != nil {
		panic(err) // only for a key of another length
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // only for another cipher
	}
	return aead
}

// newCopyKey returns the cipher for a new copy of a snapshot, and its key as the file holds it.
func (k Key) newCopyKey(id ID) (chunks cipher.AEAD, wrapped []byte) {
	var own Key
	rand.Read(own[:])
	return own.cipher(), k.cipher().Seal(nil, nil, own[:], id[:])
}

// unwrap undoes newCopyKey, and says which of the keys did.
func unwrap(keys []Key, id ID, wrapped []byte) (chunks cipher.AEAD, index int, err error) {
	for i, key := range keys {
		if own, err := key.cipher().Open(nil, nil, wrapped, id[:]); err == nil {
			return Key(own).cipher(), i, nil
		}
	}
	return nil, 0, ErrUnknownKey
}
