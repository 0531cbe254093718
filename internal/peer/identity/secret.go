package identity

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
)

// A Sealer encrypts functions' secrets, with AES-256-GCM under a key that
// exists only in nodes' memory. It is safe for concurrent use.
type Sealer struct{ aead cipher.AEAD }

// NewSealer returns the sealer that all of a cluster's nodes share.
func NewSealer(joinToken string) Sealer {
	block, err := aes.NewCipher(derive(joinToken, "secrets", 32))
	if err != nil {
		panic(err) // only for a key of another length
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // only for another cipher
	}
	return Sealer{aead}
}

// Seal binds the value to its name, so that whoever can write to etcd cannot
// pass one secret off as another.
func (s Sealer) Seal(name string, value []byte) []byte {
	return s.aead.Seal(nil, nil, value, []byte(name))
}

// Open undoes Seal.
func (s Sealer) Open(name string, sealed []byte) ([]byte, error) {
	value, err := s.aead.Open(nil, nil, sealed, []byte(name))
	if err != nil {
		return nil, fmt.Errorf("the secret %s is damaged, or was set under another join token; run `forktree secret set %[1]s`", name)
	}
	return value, nil
}

// PassKey signs the passes of rehearsals.
func PassKey(joinToken string) []byte { return derive(joinToken, "rehearsal pass", 32) }

// TicketSecret yields the keys of the gateways' TLS session tickets.
func TicketSecret(joinToken string) []byte { return derive(joinToken, "session tickets", 32) }

// CookieSecrets sign buyers' cookies. Those from under the former token, if there is one, stay good.
func CookieSecrets(joinToken, formerToken string) [][]byte {
	secrets := [][]byte{derive(joinToken, "cookies", 32)}
	if formerToken != "" {
		secrets = append(secrets, derive(formerToken, "cookies", 32))
	}
	return secrets
}

// StorageKey returns the key that wraps those of a cluster's stored snapshots.
func StorageKey(joinToken string) [32]byte {
	return [32]byte(derive(joinToken, "stored snapshots", 32))
}

// BackupKey returns the key of a cluster's archives.
func BackupKey(joinToken string) [32]byte { return [32]byte(derive(joinToken, "backups", 32)) }
