// Package requestlog remembers the requests that did not get a good answer, by their ids. It has nothing that a client or
// a function wrote: no path, header, address or body.
//
// A request only appends about ten bytes to a buffer, which Flush writes out. Each Class has its own buffer and its own room on
// disk, so a flood of one kind pushes out no other.
package requestlog

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/telemetry/spool"
)

// A Class is a part of the log.
type Class uint8

// The classes.
const (
	Refused  Class = iota // no instance could take it
	Late                  // it was answered after its deadline
	Failed                // the platform failed, and the function may have run
	Errored               // the function answered with 5xx or 429
	Rejected              // the request itself was at fault, in the platform's eyes or the function's
	Waiting               // a waiting room told its buyer to wait
	classes
)

var classNames = [classes]string{"refused", "late", "failed", "errored", "rejected", "waiting"}

const (
	// DiskBytes is each class's room.
	DiskBytes = 16 << 20
	// A class takes so many bytes of entries, kinds and instances between two flushes, and drops what is beyond.
	batchBytes, batchKinds, batchInstances = 1 << 20, 1024, 4096
)

// A Kind is what many entries have in common.
type Kind struct {
	Function   string `json:"function,omitempty"`
	Revision   int64  `json:"revision,omitempty"`
	Status     int    `json:"status"`
	Code       string `json:"code,omitempty"` // of the platform's own error
	Detail     string `json:"detail,omitempty"`
	MayHaveRun bool   `json:"may_have_run"`
	Rehearsed  bool   `json:"rehearsed,omitempty"`
}

// An Ending is how a request ended. Took runs from the end of its body, and Ran is the handler's part of that, or 0 if none is known.
type Ending struct {
	Kind
	Instance string        `json:"instance,omitempty"`
	Took     time.Duration `json:"took_ns"`
	Ran      time.Duration `json:"ran_ns"`
}

// An Entry is an Ending that was found again.
type Entry struct {
	Ending
	Outcome string    `json:"outcome"` // the name of its Class
	Time    time.Time `json:"time"`
}

// LackedCapacity reports whether the request was refused or late, so that what ran out is its cause.
func (e Entry) LackedCapacity() bool {
	return e.Outcome == classNames[Refused] || e.Outcome == classNames[Late]
}

// Broke reports whether the request failed, in the platform or in the function.
func (e Entry) Broke() bool {
	return e.Outcome == classNames[Failed] || e.Outcome == classNames[Errored]
}

// A Log is one node's. A nil one keeps nothing.
type Log struct {
	run  string
	born time.Time
	now  func() time.Time

	flushing sync.Mutex
	parts    [classes]part
}

type part struct {
	disk *spool.Spool

	mu      sync.Mutex
	batch   batch
	dropped uint64
}

// A batch is a line of JSON, and then for each entry six varints: its number and its milliseconds, each as the difference
// from the entry before; its kind and instance; and its two times in microseconds.
type batch struct {
	Least, Most uint64
	Born        time.Time // from which the milliseconds count
	Kinds       []Kind
	Instances   []string

	entries        []byte
	number, millis int64
	kind           int
	kinds          map[Kind]int
	instances      map[string]int
}

// Open begins a node's run, and keeps the log under dir.
func Open(dir string, now func() time.Time) *Log {
	l := &Log{run: newRun(), born: time.Now(), now: now}
	for class, name := range classNames {
		l.parts[class].disk = spool.Open(filepath.Join(dir, name), DiskBytes)
	}
	return l
}

const runDigits = 16

func newRun() string { return fmt.Sprintf("%0*x", runDigits, rand.Uint64()) }

// IDPrefix is what the ids of this run's requests begin with. Their numbers follow.
func (l *Log) IDPrefix() string {
	if l == nil {
		return newRun() + "-"
	}
	return l.run + "-"
}

// ParseID splits a request's id. A rehearsal's has more after its number.
func ParseID(id string) (run string, number uint64, err error) {
	run, rest, _ := strings.Cut(id, "-")
	digits := rest[:len(rest)-len(strings.TrimLeft(rest, "0123456789"))]
	number, err = strconv.ParseUint(digits, 10, 63)
	if _, notHex := strconv.ParseUint(run, 16, 64); err != nil || notHex != nil || len(run) != runDigits {
		return "", 0, fmt.Errorf("%.80q is not a request's id, which looks like 5c0ffee15bad5eed-1234", id)
	}
	return strings.ToLower(run), number, nil
}

// Add notes how the request of a number ended. It never waits for the disk.
func (l *Log) Add(class Class, number uint64, e *Ending) {
	if l == nil {
		return
	}
	millis, p := time.Since(l.born).Milliseconds(), &l.parts[class]
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.batch.add(number, millis, e) {
		p.dropped++
	}
}

func (b *batch) add(number uint64, millis int64, e *Ending) bool {
	if len(b.entries) >= batchBytes || len(b.Kinds) >= batchKinds || len(b.Instances) >= batchInstances {
		return false
	}
	if b.kinds == nil {
		b.Least, b.kinds, b.Instances, b.instances = number, map[Kind]int{}, []string{""}, map[string]int{}
	}
	if len(b.Kinds) == 0 || b.Kinds[b.kind] != e.Kind { // which saves a flood the hashing
		b.kind = intern(&b.Kinds, b.kinds, e.Kind)
	}
	instance := 0
	if e.Instance != "" {
		instance = intern(&b.Instances, b.instances, e.Instance)
	}
	for _, n := range [...]int64{int64(number) - b.number, millis - b.millis, int64(b.kind), int64(instance), e.Took.Microseconds(), e.Ran.Microseconds()} {
		b.entries = binary.AppendVarint(b.entries, n)
	}
	b.number, b.millis, b.Least, b.Most = int64(number), millis, min(b.Least, number), max(b.Most, number)
	return true
}

func intern[T comparable](list *[]T, places map[T]int, value T) int {
	at, known := places[value]
	if !known {
		at, places[value], *list = len(*list), len(*list), append(*list, value)
	}
	return at
}

// Flush writes out what has been added. What the disk does not take is dropped.
func (l *Log) Flush() (err error) {
	l.flushing.Lock()
	defer l.flushing.Unlock()
	now := l.now()
	for i := range l.parts {
		p := &l.parts[i]
		p.mu.Lock()
		b := p.batch
		p.batch = batch{entries: make([]byte, 0, len(b.entries)*5/4)}
		p.mu.Unlock()
		if len(b.entries) == 0 {
			continue
		}
		b.Born = now.Add(-time.Since(l.born))
		head, _ := json.Marshal(b) // plain data
		err = errors.Join(err, p.disk.Append(now, l.run, slices.Concat(head, []byte("\n"), b.entries)))
	}
	return err
}

// Dropped counts the entries that found their buffer full.
func (l *Log) Dropped() (dropped uint64) {
	for i := range l.parts {
		p := &l.parts[i]
		p.mu.Lock()
		dropped += p.dropped
		p.mu.Unlock()
	}
	return dropped
}

// Find returns what the log has on a request, and whether this node is known to have given out such ids.
// An answer that began late and was then cut off has two entries.
func (l *Log) Find(run string, number uint64) (found []Entry, ours bool, err error) {
	if ours = run == l.run; ours {
		err = l.Flush()
	}
	for class := range l.parts {
		for record, unread := range l.parts[class].disk.Read(run, spool.Always) {
			ours, err = true, errors.Join(err, unread)
			if entry, ok := findIn(record, number); ok {
				entry.Outcome = classNames[class]
				found = append(found, entry)
			}
		}
	}
	slices.SortStableFunc(found, func(a, b Entry) int { return a.Time.Compare(b.Time) })
	return found, ours, err
}

func findIn(record []byte, number uint64) (_ Entry, found bool) {
	var b batch
	end := slices.Index(record, '\n')
	if end < 0 || json.Unmarshal(record[:end], &b) != nil || number < b.Least || number > b.Most {
		return Entry{}, false
	}
	for rest := record[end+1:]; len(rest) > 0; {
		var fields [6]int64
		for i := range fields {
			var size int
			if fields[i], size = binary.Varint(rest); size <= 0 {
				return Entry{}, false
			}
			rest = rest[size:]
		}
		b.number, b.millis = b.number+fields[0], b.millis+fields[1]
		if kind, instance := uint64(fields[2]), uint64(fields[3]); uint64(b.number) == number && kind < uint64(len(b.Kinds)) && instance < uint64(len(b.Instances)) {
			ending := Ending{b.Kinds[kind], b.Instances[instance], time.Duration(fields[4]) * time.Microsecond, time.Duration(fields[5]) * time.Microsecond}
			return Entry{Ending: ending, Time: b.Born.Add(time.Duration(b.millis) * time.Millisecond)}, true
		}
	}
	return Entry{}, false
}
