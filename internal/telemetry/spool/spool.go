// Package spool keeps records on disk within a bound, and lets the oldest go.
//
// A spool is a folder of segments, each a folder with one file for each stream of records. A segment is named by its first moment,
// and ends with that hour at the latest. Nothing is synced, so a loss of power may cost the last records. No process writes to
// another's segment, so a torn record is the last of its file.
package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	// Segments go after a week, though there is room. But so many stay whatever their age, since a clock may be wrong.
	keptHours = 7 * 24
	// A segment's records take about one of so many parts of the limit.
	parts = 16
	// A record follows its length and its checksum. A file is charged for a block of the disk beyond its records.
	headerBytes, blockBytes = 8, 4096
)

type segment struct {
	began time.Time
	bytes int64
}

func (s segment) end() time.Time { return s.began.Truncate(time.Hour).Add(time.Hour) }

// A Spool may be read by many goroutines while one writes.
type Spool struct {
	dir   string
	limit int64

	streams map[string]bool // in the last segment; nil if that takes no more
	written int64           // to that one, in bytes

	mu       sync.Mutex
	segments []segment // in the order of their writing
}

// Open finds what is in dir, which is made when it is first needed. limit is in bytes.
func Open(dir string, limit int64) *Spool {
	s := &Spool{dir: dir, limit: limit}
	entries, _ := os.ReadDir(dir) // what cannot be listed cannot be written either, and Append says so
	for _, entry := range entries {
		nanos, err := strconv.ParseInt(entry.Name(), 10, 64)
		if err != nil {
			continue
		}
		found := segment{began: time.Unix(0, nanos)}
		files, _ := os.ReadDir(s.pathOf(found))
		for _, file := range files {
			if info, err := file.Info(); err == nil {
				found.bytes += info.Size() + blockBytes
			}
		}
		s.segments = append(s.segments, found)
	}
	return s
}

func (s *Spool) pathOf(g segment) string {
	return filepath.Join(s.dir, fmt.Sprintf("%019d", g.began.UnixNano()))
}

func (s *Spool) fileOf(g segment, stream string) string {
	return filepath.Join(s.pathOf(g), "_"+url.PathEscape(stream))
}

// Begins reports whether a record that is appended now may be its stream's first in a segment.
func (s *Spool) Begins(now time.Time, stream string) bool { return !s.streams[stream] || s.isOver(now) }

func (s *Spool) isOver(now time.Time) bool {
	if s.streams == nil {
		return true
	}
	last := s.segments[len(s.segments)-1]
	return now.Before(last.began) || !now.Before(last.end()) || s.written >= s.limit/parts
}

// Append adds a record to a stream.
func (s *Spool) Append(now time.Time, stream string, record []byte) error {
	if s.isOver(now) {
		if err := s.begin(now); err != nil {
			return err
		}
	}
	framed := binary.LittleEndian.AppendUint32(make([]byte, 0, headerBytes+len(record)), uint32(len(record)))
	framed = append(binary.LittleEndian.AppendUint32(framed, crc32.ChecksumIEEE(record)), record...)
	s.written += int64(len(framed))
	s.mu.Lock()
	last := &s.segments[len(s.segments)-1]
	if last.bytes += int64(len(framed)); !s.streams[stream] {
		last.bytes, s.streams[stream] = last.bytes+blockBytes, true
	}
	s.mu.Unlock()
	file, err := os.OpenFile(s.fileOf(*last, stream), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		_, err = file.Write(framed)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		s.streams = nil
		s.dropIfEmpty(stream)
	}
	return errors.Join(err, s.trim(now))
}

// dropIfEmpty keeps a disk that stays full from costing the older segments their room.
func (s *Spool) dropIfEmpty(stream string) {
	last := s.segments[len(s.segments)-1]
	if info, err := os.Stat(s.fileOf(last, stream)); err == nil && info.Size() == 0 {
		os.Remove(s.fileOf(last, stream))
	}
	if err := os.Remove(s.pathOf(last)); err == nil || errors.Is(err, fs.ErrNotExist) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.segments = s.segments[:len(s.segments)-1]
	}
}

func (s *Spool) begin(now time.Time) error {
	next := segment{began: now.Round(0)}
	for slices.ContainsFunc(s.segments, func(g segment) bool { return g.began.Equal(next.began) }) {
		next.began = next.began.Add(1)
	}
	if err := os.MkdirAll(s.pathOf(next), 0o700); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments, s.streams = append(s.segments, next), map[string]bool{}
	s.written = 0
	return nil
}

func (s *Spool) trim(now time.Time) error {
	var bytes int64
	for _, g := range s.segments {
		bytes += g.bytes
	}
	for len(s.segments) > 1 && bytes > s.limit || len(s.segments) > keptHours && now.Sub(s.segments[0].end()) > keptHours*time.Hour {
		if err := os.RemoveAll(s.pathOf(s.segments[0])); err != nil {
			return err
		}
		s.mu.Lock()
		bytes, s.segments = bytes-s.segments[0].bytes, s.segments[1:]
		s.mu.Unlock()
	}
	return nil
}

// Oldest is when the first of the records that are kept was written, or the zero time.
func (s *Spool) Oldest() (oldest time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.segments) > 0 {
		oldest = s.segments[0].began
	}
	return oldest
}

// Read yields a stream's records in the order of their writing, from the segments whose time is wanted. One that is damaged
// ends its file. It yields an error in its place, as it does for a file that cannot be read.
func (s *Spool) Read(stream string, wanted func(from, to time.Time) bool) iter.Seq2[[]byte, error] {
	s.mu.Lock()
	segments := slices.Clone(s.segments)
	s.mu.Unlock()
	return func(yield func([]byte, error) bool) {
		for _, g := range segments {
			if !wanted(g.began, g.end()) {
				continue
			}
			rest, err := os.ReadFile(s.fileOf(g, stream))
			for err == nil && len(rest) >= headerBytes {
				size, sum := int(binary.LittleEndian.Uint32(rest)), binary.LittleEndian.Uint32(rest[4:])
				if size > len(rest)-headerBytes || size == 0 && len(bytes.Trim(rest, "\x00")) == 0 { // it is being written, or never was
					break
				}
				record := rest[headerBytes:][:size]
				if rest = rest[headerBytes+size:]; crc32.ChecksumIEEE(record) != sum {
					err = fmt.Errorf("%s is damaged", s.fileOf(g, stream))
				} else if !yield(record, nil) {
					return
				}
			}
			if err != nil && !errors.Is(err, fs.ErrNotExist) && !yield(nil, err) {
				return
			}
		}
	}
}

// Always wants every segment.
func Always(_, _ time.Time) bool { return true }
