package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// stepsPerMilli is how many steps of computing count as a millisecond of COMPUTE_MS.
const stepsPerMilli = 700_000

type settings struct {
	offers      uint64
	showOffers  uint64 // in each show but the last
	sealWords   uint64 // random words in each offer
	randomWords uint64 // those of them that a checkout may read
	lookups     uint64
	writes      uint64
	seed        uint64
	version     uint64
	changes     []uint64 // offers in a million that each of the latest versions changed

	steps int // of computing, for each checkout

	serviceMillis float64 // the mean
	serviceSigma  float64 // of its logarithm
}

func readSettings(getenv func(string) string) (settings, error) {
	var problems []error
	whole := func(name string, fallback, most uint64) uint64 {
		if getenv(name) == "" {
			return fallback
		}
		value, err := strconv.ParseUint(getenv(name), 10, 64)
		if err != nil || value > most {
			problems = append(problems, fmt.Errorf("set %s to a whole number from 0 to %d", name, most))
		}
		return value
	}
	real := func(name string, fallback, most float64) float64 {
		if getenv(name) == "" {
			return fallback
		}
		value, err := strconv.ParseFloat(getenv(name), 64)
		if err != nil || !(value >= 0 && value <= most) {
			problems = append(problems, fmt.Errorf("set %s to a number from 0 to %g", name, most))
		}
		return value
	}
	heapMB, randomShare := whole("HEAP_MB", 600, 4000), real("INCOMPRESSIBLE", 0.3, 1)
	s := settings{
		offers:        470 * (max(heapMB, 7) - 6),
		randomWords:   uint64(min(max(math.Floor(randomShare*275+0.5), 1), 256)),
		lookups:       whole("LOOKUPS", 20, 100_000),
		writes:        whole("WRITES", 2, 100_000),
		seed:          whole("DATA_SEED", 1, math.MaxUint64),
		version:       whole("DATA_VERSION", 1, math.MaxUint64),
		serviceMillis: real("SERVICE_MS", 0, 600_000),
		steps:         int(real("COMPUTE_MS", 0, 600_000) * stepsPerMilli),
	}
	for field := range strings.FieldsSeq(getenv("DATA_CHANGES")) {
		share, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			problems = append(problems, errors.New("set DATA_CHANGES to whole numbers with spaces between them"))
		}
		s.changes = append(s.changes, share)
	}
	s.showOffers = max(uint64(float64(real("WORKING_SET", 1, 1)*float64(s.offers))+0.5), 1)
	// The Go runtime's part of the heap is not random, so offers make up for it.
	wordsEach := math.Ceil(randomShare * float64(heapMB<<20) / float64(s.offers*wordBytes))
	s.sealWords = min(max(uint64(wordsEach), s.randomWords), detailBytes/wordBytes)
	if p99 := real("SERVICE_P99_MS", 0, 600_000); p99 > s.serviceMillis && s.serviceMillis > 0 {
		// Solves ln(p99/mean) = z*sigma - sigma²/2. No log-normal has a ratio
		// above about 15, so a larger one gets that.
		const z = 2.3263478740 // the standard normal's 99th percentile
		s.serviceSigma = z - math.Sqrt(max(z*z-2*math.Log(p99/s.serviceMillis), 0))
	}
	return s, errors.Join(problems...)
}

// showOf returns the range of offers that belong to the same show as offer i.
func (s settings) showOf(i uint64) (first, size uint64) {
	first = i - i%s.showOffers
	return first, min(s.showOffers, s.offers-first)
}

// serviceTime draws how long a checkout holds its instance.
func (s settings) serviceTime() time.Duration {
	millis := s.serviceMillis
	if s.serviceSigma > 0 {
		millis *= math.Exp(s.serviceSigma*rand.NormFloat64() - s.serviceSigma*s.serviceSigma/2)
	}
	return time.Duration(millis * float64(time.Millisecond))
}
