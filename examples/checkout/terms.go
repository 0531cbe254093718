package main

import "encoding/binary"

const (
	vocabularyBits = 10
	wordsPerDraw   = 64 / vocabularyBits
)

// A termsWriter makes up text that compresses about as well as prose.
type termsWriter struct {
	vocabulary [1 << vocabularyBits]struct {
		letters uint64 // up to seven, and a space
		length  int
	}
}

func newTermsWriter() *termsWriter {
	w := new(termsWriter)
	for i := range w.vocabulary {
		entry := &w.vocabulary[i]
		entry.length = 5 + i%4
		letters := []byte("        ")
		for j := range entry.length - 1 {
			letters[j] = 'a' + byte(mix(uint64(i*wordBytes+j))%26)
		}
		entry.letters = binary.LittleEndian.Uint64(letters)
	}
	return w
}

// fill writes text over all of dst but its last word, which it uses as scratch.
func (w *termsWriter) fill(dst []byte, state uint64) {
	for len(dst) > wordBytes {
		state = mix(state)
		for n, bits := 0, state; n < wordsPerDraw && len(dst) > wordBytes; n, bits = n+1, bits>>vocabularyBits {
			entry := &w.vocabulary[bits%(1<<vocabularyBits)]
			binary.LittleEndian.PutUint64(dst, entry.letters)
			dst = dst[entry.length:]
		}
	}
}
