//go:build !amd64

package widegcm

import "crypto/cipher"

func widen(standard cipher.AEAD, _ cipher.Block, _ [KeySize]byte) cipher.AEAD { return standard }
