// Package oracle checks the checkout example's answers.
//
// It is written from examples/checkout/README.md alone and shares no code and
// no memory with the function, so a clone that serves zeros, stale pages or a
// mix of two snapshots cannot agree with it by sharing a mistake. It holds no
// heap: it works out each offer from the settings when a lookup needs it.
package oracle

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
)

// Settings are those of the function's that an answer depends on. The data
// version is not among them: an answer says which it read.
type Settings struct {
	HeapMB         int
	Incompressible float64
	WorkingSet     float64 // 0 means 1
	Lookups        int
	DataSeed       uint64
	// Changes gives the offers in a million that a version changed. One that it lacks changed all.
	Changes map[uint64]uint64
}

// An Oracle checks the answers of one deployment. It is safe for concurrent use.
type Oracle struct {
	offers, words uint64
	show          uint64 // offers in a full show
	lookups       int
	seed          uint64
	changes       map[uint64]uint64
}

// New returns the oracle for a function deployed with the given settings.
func New(s Settings) *Oracle {
	// The conversion forbids a fused multiply-add, which would round differently.
	words := math.Floor(float64(s.Incompressible*275) + 0.5)
	offers := 470 * uint64(max(s.HeapMB-6, 1))
	show := math.Floor(float64(cmp.Or(s.WorkingSet, 1)*float64(offers)) + 0.5)
	return &Oracle{
		offers:  offers,
		show:    uint64(max(show, 1)),
		words:   uint64(min(max(words, 1), 256)),
		lookups: s.Lookups,
		seed:    s.DataSeed,
		changes: s.Changes,
	}
}

// Offers is the number of records that keys range over.
func (o *Oracle) Offers() uint64 { return o.offers }

// A Request is one checkout.
type Request struct {
	Key      uint64
	Quantity int // from 1 to 100
}

// AppendBody appends the request's JSON, padded to size bytes if that is more.
func (r Request) AppendBody(dst []byte, size int) []byte {
	const opening, closing = `,"padding":"`, `"}`
	end := len(dst) + size - len(closing)
	dst = strconv.AppendUint(append(dst, `{"key":`...), r.Key, 10)
	dst = strconv.AppendInt(append(dst, `,"quantity":`...), int64(r.Quantity), 10)
	if len(dst)+len(opening) > end {
		return append(dst, '}')
	}
	for dst = append(dst, opening...); len(dst) < end; {
		dst = append(dst, 'x')
	}
	return append(dst, closing...)
}

// An Answer is what a response says of itself, right or wrong.
type Answer struct {
	OrderID string
	// MinVersion and MaxVersion span the data versions that the lookups read. Where
	// those may rightly differ, both are the version that the answer names.
	MinVersion, MaxVersion uint64
}

// The ways in which an answer can be wrong.
var (
	ErrMalformed = errors.New("not a checkout's answer")
	ErrMixed     = errors.New("the lookups read more than one data version")
	ErrIncorrect = errors.New("incorrect answer")
)

// Check judges the body of a 200 response to r, byte for byte. It returns as
// much of the Answer as it could read, also with an error.
func (o *Oracle) Check(r Request, body []byte) (Answer, error) {
	var a Answer
	rest, ok := bytes.CutPrefix(body, []byte(`{"order":"`))
	if !ok || len(rest) < orderDigits || len(bytes.TrimLeft(rest[:orderDigits], hexDigits)) > 0 {
		return a, fmt.Errorf("%w: no order id in %.60q", ErrMalformed, body)
	}
	a.OrderID = string(rest[:orderDigits])
	if a.MinVersion, a.MaxVersion, ok = versionSpan(rest); !ok {
		return a, fmt.Errorf("%w: no list of versions in %.200q", ErrMalformed, body)
	}
	if _, text, named := bytes.Cut(rest, []byte(dataVersion)); named {
		digits, _, _ := bytes.Cut(text, []byte(","))
		a.MinVersion, _ = strconv.ParseUint(string(digits), 10, 64) // a bad number fails the comparison
		a.MaxVersion = a.MinVersion
	}
	if a.MinVersion != a.MaxVersion {
		return a, fmt.Errorf("%w: %d and %d", ErrMixed, a.MinVersion, a.MaxVersion)
	}
	var space [512]byte
	hall := o.hall(r, a.MinVersion)
	if o.lookups == 0 {
		// The answer does not show its version, on which only the hall depends.
		_, text, _ := bytes.Cut(rest, []byte(" x Hall "))
		digits, _, _ := bytes.Cut(text, []byte(","))
		hall, _ = strconv.ParseUint(string(digits), 10, 6)
	}
	want := o.appendAnswer(space[:0], r, a.OrderID, a.MinVersion, hall)
	if body = bytes.TrimSuffix(body, []byte("\n")); bytes.Equal(body, want) {
		return a, nil
	}
	at := 0
	for at < len(body) && at < len(want) && body[at] == want[at] {
		at++
	}
	from := max(at-24, 0)
	return a, fmt.Errorf("%w: from byte %d it has %.48q for %.48q", ErrIncorrect, from, body[from:], string(want[from:]))
}

const (
	dataVersion = `,"data_version":`
	orderDigits = 32
	hexDigits   = "0123456789abcdef"
)

// versionSpan returns the least and greatest number in an answer's versions,
// or zeros if the list is empty.
func versionSpan(answer []byte) (least, most uint64, ok bool) {
	_, list, opened := bytes.Cut(answer, []byte(`"versions":[`))
	list, _, closed := bytes.Cut(list, []byte("]"))
	if !opened || !closed || len(list) == 0 {
		return 0, 0, opened && closed
	}
	least = math.MaxUint64
	for digits := range bytes.SplitSeq(list, []byte(",")) {
		version, err := strconv.ParseUint(string(digits), 10, 64)
		if err != nil {
			return 0, 0, false
		}
		least, most = min(least, version), max(most, version)
	}
	return least, most, true
}

// AppendAnswer appends the one correct answer to r that has the given order id
// and comes from the given version of the data.
func (o *Oracle) AppendAnswer(dst []byte, r Request, orderID string, version uint64) []byte {
	return o.appendAnswer(dst, r, orderID, version, o.hall(r, version))
}

func (o *Oracle) hall(r Request, version uint64) uint64 {
	base, _ := o.lookUp(r.Key%o.offers, version)
	return venue(base)
}

func (o *Oracle) appendAnswer(dst []byte, r Request, orderID string, version, hall uint64) []byte {
	read := make([]uint64, 0, 64) // versions
	state, offer, cents := mix(r.Key), r.Key%o.offers, uint64(0)
	from := offer / o.show * o.show
	to := min(from+o.show, o.offers)
	for range o.lookups {
		base, changedIn := o.lookUp(offer, version)
		read = append(read, changedIn)
		cents += 1500 + base%18500 + 100 + 25*venue(base)
		state = mix(state ^ mix(base+state%o.words))
		offer = from + state%(to-from)
	}
	quantity := uint64(r.Quantity)
	cents *= quantity

	dst = append(append(dst, `{"order":"`...), orderID...)
	dst = appendNumber(dst, `","key":`, r.Key)
	dst = appendNumber(dst, `,"quantity":`, quantity)
	dst = appendNumber(dst, `,"total_cents":`, cents)
	dst = append(dst, `,"digest":"`...)
	for shift := 60; shift >= 0; shift -= 4 {
		dst = append(dst, hexDigits[state>>shift&15])
	}
	dst = append(dst, `","versions":[`...)
	separator := ""
	for _, changedIn := range read {
		dst, separator = appendNumber(dst, separator, changedIn), ","
	}
	dst = append(dst, ']')
	if _, partial := o.changes[version]; partial {
		dst = appendNumber(dst, dataVersion, version)
	}
	dst = append(append(dst, `,"receipt":"Order `...), orderID...)
	dst = appendNumber(dst, ": ", quantity)
	dst = appendNumber(dst, " x Hall ", hall)
	dst = appendNumber(dst, ", ", cents)
	return append(dst, ` cents"}`...)
}

func appendNumber(dst []byte, before string, n uint64) []byte {
	return strconv.AppendUint(append(dst, before...), n, 10)
}

// lookUp returns an offer's base in a version of the data, and the version that gave it that.
func (o *Oracle) lookUp(offer, version uint64) (base, changedIn uint64) {
	for changedIn = version; ; changedIn-- {
		base = mix(mix(mix(o.seed)^changedIn) ^ offer)
		if share, partial := o.changes[changedIn]; !partial || mix(base-1)%1e6 < share {
			return base, changedIn
		}
	}
}

func venue(base uint64) uint64 { return (base >> 32) % 64 }

func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
