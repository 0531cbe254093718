package main

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"text/template"
)

const (
	venueCount  = 64
	detailBytes = 2048 // an offer's seal and terms together
	wordBytes   = 8
)

type venue struct {
	name     string
	feeCents uint64
}

type offer struct {
	sku        string
	venue      *venue
	priceCents uint64
	version    uint64
	sold       atomic.Uint64
	seal       string // random bytes, as keys and signatures are
	terms      string // text
}

type shop struct {
	settings
	bySKU     map[string]*offer
	receipt   *template.Template
	overslept atomic.Int64  // nanoseconds
	computed  atomic.Uint32 // kept so that no compiler can leave the work out
}

func newShop(settings settings) *shop {
	s := &shop{
		settings: settings,
		bySKU:    make(map[string]*offer, settings.offers),
		receipt:  template.Must(template.New("receipt").Parse("Order {{.Order}}: {{.Quantity}} x {{.Venue}}, {{.TotalCents}} cents")),
	}
	var venues [venueCount]*venue
	for i := range venues {
		venues[i] = &venue{name: fmt.Sprint("Hall ", i), feeCents: 100 + 25*uint64(i)}
	}
	// Stepping by a large prime visits every offer of a show once, and scatters neighbours.
	const step = 1_000_003
	writer := newTermsWriter()
	sealBytes := s.sealWords * wordBytes
	var buffer [detailBytes + wordBytes]byte
	for n := range s.offers {
		first, size := s.showOf(n)
		i := first + (n-first)*step%size
		version := s.versionOf(i)
		base := s.base(version, i)
		for j := range s.sealWords {
			binary.LittleEndian.PutUint64(buffer[j*wordBytes:], mix(base+j))
		}
		writer.fill(buffer[sealBytes:], ^base)
		details := string(buffer[:detailBytes])
		o := &offer{
			sku:        string(appendSKU(buffer[:0], i)),
			venue:      venues[(base>>32)%venueCount],
			priceCents: 1500 + base%18500,
			version:    version,
			seal:       details[:sealBytes],
			terms:      details[sealBytes:],
		}
		s.bySKU[o.sku] = o
	}
	return s
}

func (s *shop) base(version, i uint64) uint64 { return mix(mix(mix(s.seed)^version) ^ i) }

// versionOf finds the latest version that changed an offer.
func (s *shop) versionOf(i uint64) uint64 {
	version := s.version
	for _, share := range slices.Backward(s.changes) {
		if mix(s.base(version, i)-1)%1_000_000 < share {
			break
		}
		version--
	}
	return version
}

func appendSKU(dst []byte, i uint64) []byte {
	return strconv.AppendUint(append(dst, "LARK-"...), i, 10)
}

func (s *shop) find(i uint64) *offer {
	var sku [32]byte
	return s.bySKU[string(appendSKU(sku[:0], i))]
}

// mix is the SplitMix64 step.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// word reads the jth 64-bit word of a string.
func word(s string, j uint64) uint64 {
	return binary.LittleEndian.Uint64([]byte(s[j*wordBytes : (j+1)*wordBytes]))
}
