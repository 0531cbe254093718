package load

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"time"
)

// A record file is recordMagic, then records that each start with their
// length, then a length of zero. Numbers are varints. Names, which repeat, are
// numbered as they first appear and spelled out only then. A record ends with
// the number of its calls, and their records.
const (
	recordMagic    = "forktree records 2\n"
	maxRecordBytes = 1 << 20
)

// A RecordWriter writes a record file.
type RecordWriter struct {
	out   *bufio.Writer
	names map[string]uint64
	buf   []byte
}

// NewRecordWriter starts a record file on w.
func NewRecordWriter(w io.Writer) *RecordWriter {
	out := bufio.NewWriterSize(w, 256<<10)
	out.WriteString(recordMagic)
	return &RecordWriter{out: out, names: map[string]uint64{}}
}

// Write appends a record. Close reports any error.
func (w *RecordWriter) Write(r *Record) {
	b := binary.AppendUvarint(w.appendRecord(w.buf[:0], r), uint64(len(r.Calls)))
	for i := range r.Calls {
		b = w.appendRecord(b, &r.Calls[i])
	}
	w.out.Write(binary.AppendUvarint(w.out.AvailableBuffer(), uint64(len(b))))
	w.out.Write(b)
	w.buf = b
}

func (w *RecordWriter) appendRecord(b []byte, r *Record) []byte {
	var flags uint64
	for bit, set := range [...]bool{r.Problem, r.MayHaveRun, r.RetryAfter, r.RepeatedHeader} {
		if set {
			flags |= 1 << bit
		}
	}
	for _, n := range [...]uint64{
		r.Buyer, uint64(r.Attempt), uint64(r.Due), uint64(r.Sent - r.Due), uint64(r.Done - r.Due), r.Key,
		uint64(r.Transport), uint64(r.Status), uint64(r.ExtraBytes), flags, uint64(r.Verdict), r.MinVersion, r.MaxVersion,
	} {
		b = binary.AppendUvarint(b, n)
	}
	for _, name := range [...]string{r.Function, r.Node, r.Instance, r.Snapshot, r.Code, r.Path} {
		number, known := w.names[name]
		if !known {
			number = uint64(len(w.names))
			w.names[name] = number
		}
		if b = binary.AppendUvarint(b, number); !known {
			b = appendText(b, name)
		}
	}
	for _, text := range [...]string{r.RequestID, r.OrderID, r.Why} {
		b = appendText(b, text)
	}
	return b
}

func appendText(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// Flush passes on what has been written so far.
func (w *RecordWriter) Flush() error { return w.out.Flush() }

// Close ends the file, so that a reader knows it is whole. It does not close
// the underlying writer.
func (w *RecordWriter) Close() error {
	w.out.WriteByte(0)
	return w.out.Flush()
}

// Records reads a record file, holding one record at a time. Records come in
// no particular order. A damaged or unfinished file ends with an error.
func Records(path string) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(Record{}, err)
			return
		}
		defer file.Close()
		if err := readRecords(file, func(r Record) bool { return yield(r, nil) }); err != nil {
			yield(Record{}, fmt.Errorf("read %s: %w", path, err))
		}
	}
}

var (
	errUnfinished = errors.New("the record ends early: its load generator did not finish")
	errDamaged    = errors.New("the record is damaged")
)

func readRecords(file io.Reader, yield func(Record) bool) error {
	in := bufio.NewReaderSize(file, maxRecordBytes)
	if magic, _ := in.Peek(len(recordMagic)); string(magic) != recordMagic {
		return errors.New("it is not a load generator's record")
	}
	in.Discard(len(recordMagic))
	var d recordDecoder
	for {
		size, err := binary.ReadUvarint(in)
		switch {
		case err != nil:
			return errors.Join(errUnfinished, err)
		case size == 0:
			return nil
		case size > maxRecordBytes:
			return errDamaged
		}
		if d.rest, err = in.Peek(int(size)); err != nil {
			return errors.Join(errUnfinished, err)
		}
		r := d.record()
		for calls := d.number(); calls > 0 && !d.damaged; calls-- {
			r.Calls = append(r.Calls, d.record())
		}
		if d.damaged || len(d.rest) > 0 {
			return errDamaged
		}
		if !yield(r) {
			return nil
		}
		in.Discard(int(size))
	}
}

type recordDecoder struct {
	rest    []byte
	names   []string
	damaged bool
}

func (d *recordDecoder) record() (r Record) {
	r.Buyer, r.Attempt, r.Due = d.number(), int(d.number()), time.Duration(d.number())
	r.Sent, r.Done, r.Key = r.Due+time.Duration(d.number()), r.Due+time.Duration(d.number()), d.number()
	r.Transport, r.Status, r.ExtraBytes = Transport(d.number()), int(d.number()), int(d.number())
	flags := d.number()
	r.Problem, r.MayHaveRun, r.RetryAfter, r.RepeatedHeader = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0
	r.Verdict, r.MinVersion, r.MaxVersion = Verdict(d.number()), d.number(), d.number()
	r.Function, r.Node, r.Instance, r.Snapshot, r.Code, r.Path = d.name(), d.name(), d.name(), d.name(), d.name(), d.name()
	r.RequestID, r.OrderID, r.Why = d.text(), d.text(), d.text()
	return r
}

func (d *recordDecoder) number() uint64 {
	n, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.damaged = true
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

func (d *recordDecoder) text() string {
	size := d.number()
	if size > uint64(len(d.rest)) {
		d.damaged = true
		return ""
	}
	text := string(d.rest[:size])
	d.rest = d.rest[size:]
	return text
}

func (d *recordDecoder) name() string {
	number := d.number()
	if number == uint64(len(d.names)) {
		d.names = append(d.names, d.text())
	}
	if number >= uint64(len(d.names)) {
		d.damaged = true
		return ""
	}
	return d.names[number]
}
