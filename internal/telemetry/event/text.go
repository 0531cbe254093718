package event

import "strings"

// maxText bounds a reason, in bytes.
const maxText = 4 << 10

// Text makes words that a function may have chosen fit to travel between nodes:
// they are valid UTF-8, and the middle of a long text is left out.
func Text(words string) string {
	if len(words) > maxText {
		const gap = " [...] "
		keep := (maxText - len(gap)) / 2
		words = words[:keep] + gap + words[len(words)-keep:]
	}
	return strings.ToValidUTF8(words, "?")
}
