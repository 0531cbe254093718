package widegcm

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"math/rand/v2"
	"slices"
	"testing"
)

func ciphers(t testing.TB, key [KeySize]byte) (ours, standard cipher.AEAD) {
	t.Helper()
	block, err := aes.NewCipher(key[:])
	if err != nil {
		t.Fatal(err)
	}
	if standard, err = cipher.NewGCM(block); err != nil {
		t.Fatal(err)
	}
	if ours, err = New(key); err != nil {
		t.Fatal(err)
	}
	return ours, standard
}

func draw(random *rand.ChaCha8, size int) []byte {
	b := make([]byte, size)
	_, _ = random.Read(b)
	return b
}

func TestItGivesTheBytesOfTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for groups := range 258 {
		for _, c := range []struct{ more, additional int }{{0, 0}, {1 + groups%(GroupSize-1), 0}, {0, 5}} {
			ours, standard := ciphers(t, [KeySize]byte(draw(random, KeySize)))
			nonce, plain, additional := draw(random, NonceSize), draw(random, groups*GroupSize+c.more), draw(random, c.additional)
			prefix := draw(random, groups%7)
			sealed := standard.Seal(nil, nonce, plain, additional)
			if !bytes.Equal(ours.Seal(slices.Clone(prefix), nonce, plain, additional), slices.Concat(prefix, sealed)) {
				t.Fatalf("%d bytes were sealed differently", len(plain))
			}
			opened, err := ours.Open(slices.Clone(prefix), nonce, sealed, additional)
			if err != nil || !bytes.Equal(opened, slices.Concat(prefix, plain)) {
				t.Fatalf("%d bytes were opened differently: %v", len(plain), err)
			}
			inPlace := slices.Grow(slices.Clone(plain), TagSize)
			if inPlace = ours.Seal(inPlace[:0], nonce, inPlace, additional); !bytes.Equal(inPlace, sealed) {
				t.Fatalf("%d bytes were sealed differently in place", len(plain))
			}
			if inPlace, err = ours.Open(inPlace[:0], nonce, inPlace, additional); err != nil || !bytes.Equal(inPlace, plain) {
				t.Fatalf("%d bytes were opened differently in place: %v", len(plain), err)
			}
		}
	}
}

func TestEveryChangedBitIsNoticedAndNothingIsGivenOut(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	ours, _ := ciphers(t, [KeySize]byte(draw(random, KeySize)))
	nonce, out := draw(random, NonceSize), make([]byte, 3*GroupSize)
	message := ours.Seal(slices.Clone(nonce), nonce, draw(random, len(out)), nil)
	for bit := range 8 * len(message) {
		message[bit/8] ^= 1 << (bit % 8)
		if _, err := ours.Open(out[:0], message[:NonceSize], message[NonceSize:], nil); err == nil || slices.Max(out) != 0 {
			t.Fatalf("with bit %d changed the error is %v, or bytes were given out", bit, err)
		}
		message[bit/8] ^= 1 << (bit % 8)
	}
}

func BenchmarkSeal(b *testing.B) {
	ours, standard := ciphers(b, [KeySize]byte{})
	nonce, plain, out := make([]byte, NonceSize), make([]byte, 64<<10), make([]byte, 0, 65<<10)
	for name, aead := range map[string]cipher.AEAD{"wide": ours, "standard": standard} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(plain)))
			for b.Loop() {
				aead.Seal(out, nonce, plain, nil)
			}
		})
	}
}
