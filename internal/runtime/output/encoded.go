package output

import (
	"slices"
	"strings"
)

// To index every spelling of every part of a secret would take many times its size. So the text is decoded instead.

// decoded is what the start of a text means in one encoding, as far as a part goes.
type decoded struct {
	bytes [longPart]byte
	ends  [longPart]int // of each byte, in the text
	count int
}

func (d *decoded) add(value, end int) {
	d.bytes[d.count], d.ends[d.count] = byte(value), end
	d.count++
}

// encodedAt returns how much of a text's start is a part in hex, decimal or base64, or 0.
func (p *parts) encodedAt(text string) (length int) {
	match := func(d decoded) {
		if d.count < shortPart {
			return
		}
		p.each(d.bytes[:minHiddenBytes], func(part string) {
			if len(part) <= d.count && string(d.bytes[:len(part)]) == part {
				length = max(length, d.ends[len(part)-1])
			}
		})
	}
	match(fromNumbers(text, 16, 2))
	const shortRow = 4 // Node.js prints an array in rows, each on its own line
	if d := fromNumbers(text, 10, 3); d.count >= shortRow && !slices.Contains(d.bytes[:shortRow], '\n') && len(p.places(d.bytes[:shortRow])) > 0 {
		length = max(length, d.ends[shortRow-1])
	}
	for _, skippedBits := range []int{0, 2, 4} {
		d := fromBase64(text, skippedBits)
		if match(d); d.count < shortPart {
			break
		}
	}
	return length
}

func fromNumbers(text string, base, mostDigits int) (d decoded) {
	for at := 0; d.count < longPart; {
		value, from := 0, at
		for ; at < min(from+mostDigits, len(text)) && hexDigits[text[at]] < base; at++ {
			value = value*base + hexDigits[text[at]]
		}
		if at == from || value > 0xff {
			break
		}
		d.add(value, at)
		for _, separator := range []string{":", ",", "  ", " ", "0x"} {
			if strings.HasPrefix(text[at:], separator) {
				at += len(separator)
			}
		}
	}
	return d
}

// fromBase64 takes either alphabet, and escapes. The skipped bits of the first character belong to the byte before.
func fromBase64(text string, skippedBits int) (d decoded) {
	for at, value, bits := 0, 0, -skippedBits; at < len(text) && d.count < longPart; {
		digit, length := base64Digits[text[at]], 1
		if digit == noDigit {
			var meant string
			if meant, length = unescape(text[at:]); len(meant) != 1 || base64Digits[meant[0]] == noDigit {
				break
			}
			digit = base64Digits[meant[0]]
		}
		if at, value, bits = at+length, value<<6|digit, bits+6; bits >= 8 {
			bits -= 8
			d.add(value>>bits, at)
		}
	}
	return d
}

const (
	noDigit       = 0xff
	alphanumerics = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"
)

var (
	hexDigits    = digitsOf("0123456789abcdef", "0123456789ABCDEF")
	base64Digits = digitsOf(alphanumerics+"+/", alphanumerics+"-_")
)

func digitsOf(alphabets ...string) (values [256]int) {
	for char := range values {
		values[char] = noDigit
	}
	for _, alphabet := range alphabets {
		for value, char := range alphabet {
			values[char] = value
		}
	}
	return values
}
