package preflight

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// randomBits estimates how much the values hold that looks random and differs
// among them. Constants and counters around it add next to nothing.
func randomBits(values []string) float64 {
	parts := make([]string, len(values))
	longest := 0
	for i := range values {
		parts[i] = ownPart(values, i)
		longest = max(longest, len(parts[i]))
	}
	// The first and last characters of a part may belong to what surrounds it.
	var inner strings.Builder
	for _, part := range parts {
		if len(part) > 2 {
			inner.WriteString(part[1 : len(part)-1])
		}
	}
	if readsAsWords(inner.String()) {
		return 0
	}
	return float64(longest) * math.Log2(alphabetSize(inner.String()))
}

// ownPart returns the longest part of values[i] that no other value has any of.
// It compares gramLength characters at a time, since fewer agree by chance.
func ownPart(values []string, i int) (longest string) {
	const gramLength = 4
	pad := strings.Repeat(" ", gramLength-1)
	others := map[string]bool{}
	for j, value := range values {
		for at := 0; j != i && at+gramLength <= len(value); at++ {
			others[value[at:at+gramLength]] = true
		}
	}
	value, run := pad+values[i]+pad, 0
	for at := 0; at+gramLength <= len(value); at++ {
		if run++; others[value[at:at+gramLength]] {
			run = 0
		}
		// A character is the value's own if all the grams that cover it are.
		if own := run - len(pad); own > len(longest) {
			longest = value[at+1-own : at+1]
		}
	}
	return longest
}

func alphabetSize(text string) float64 {
	text = strings.ReplaceAll(text, "-", "")
	switch lower := strings.ToLower(text); {
	case strings.Trim(text, "0123456789") == "":
		return 10
	case strings.Trim(lower, "0123456789abcdef") == "":
		return 16
	case text == lower || text == strings.ToUpper(text):
		return 36
	}
	return 64
}

// readsAsWords tells names and slugs from random text. Nearly two in five of their
// letters are vowels, against one in five, and they seldom mix letters with digits.
func readsAsWords(text string) bool {
	var letters, vowels, switches int
	for i, r := range text {
		if unicode.IsLetter(r) {
			letters++
		}
		if strings.ContainsRune("aeiouAEIOU", r) {
			vowels++
		}
		if i > 0 && unicode.IsDigit(r) != unicode.IsDigit(rune(text[i-1])) {
			switches++
		}
	}
	return letters > len(text)/2 && vowels*100 >= letters*31 && switches*7 < len(text)
}

// stampedCounters are formats of 96 bits: a second, a number drawn once by each
// process, and a counter. The drawn number is all that keeps two processes apart.
var stampedCounters = []struct {
	pattern     *regexp.Regexp // its group holds the second
	base, spare int            // spare counts the group's bits that follow the second
}{
	{regexp.MustCompile(`([0-9a-v]{7})[0-9a-v]{13}$`), 32, 3}, // xid
	{regexp.MustCompile(`([0-9a-f]{8})[0-9a-f]{16}$`), 16, 0}, // ObjectId
}

// stampedCounter reports whether two new ids of such a format differ in their second at most.
func (r repeat) stampedCounter(now time.Time) bool {
	for _, format := range stampedCounters {
		if m := format.pattern.FindStringSubmatch(r.word); m != nil && strings.HasSuffix(r.other, m[0][len(m[1]):]) {
			second, _ := strconv.ParseInt(m[1], format.base, 64)
			if now.Sub(time.Unix(second>>format.spare, 0)).Abs() < 24*time.Hour {
				return true
			}
		}
	}
	return false
}

var (
	timeUUID  = regexp.MustCompile(`[0-9a-f]{8}-[0-9a-f]{4}-[16][0-9a-f]{3}-[89ab][0-9a-f]{3}-([0-9a-f]{12})$`)
	snowflake = regexp.MustCompile(`^[1-9][0-9]{16,18}$`)
)

// machineOf returns the machine's number in an id that is otherwise the time: a
// UUID of version 1 or 6, or a snowflake.
func machineOf(id string) (machine string, ok bool) {
	if m := timeUUID.FindStringSubmatch(id); m != nil {
		return m[1], true
	}
	if n, err := strconv.ParseUint(id, 10, 64); snowflake.MatchString(id) && err == nil {
		const sequenceBits, machineBits = 12, 10
		return strconv.FormatUint(n>>sequenceBits%(1<<machineBits), 10), true
	}
	return "", false
}
