package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"
)

// capture returns the bytes that the accepting end would put on the network for each part,
// and a way to read such bytes as the dialler would.
func capture(t *testing.T, parts ...[]byte) (sent [][]byte, reader func(io.Reader) io.Reader) {
	dialled, accepted := connect(t, nil, Pages)
	for _, part := range parts {
		var network bytes.Buffer
		batch := NewBatch(accepted)
		batch.to = &network
		batch.Add(part)
		must(t, batch.Flush())
		sent = append(sent, network.Bytes())
	}
	return sent, func(from io.Reader) io.Reader { return &recordReader{from: from, records: dialled.(*Conn).in.records} }
}

func TestRecordsCarryAnyLengthsInAnyPieces(t *testing.T) {
	var parts [][]byte
	for _, size := range []int{1, 0, 522, maxPlainBytes, 5, lookAheadBytes + 1, 40_001, maxPlainBytes - 1, 2*maxPlainBytes + 1} {
		parts = append(parts, make([]byte, size))
		rand.Read(parts[len(parts)-1])
	}
	sent, reader := capture(t, parts...)
	for _, cut := range []func(io.Reader) io.Reader{iotest.DataErrReader, iotest.HalfReader, iotest.OneByteReader} {
		must(t, iotest.TestReader(reader(cut(bytes.NewReader(slices.Concat(sent...)))), slices.Concat(parts...)))
		whole := reader(cut(bytes.NewReader(slices.Concat(sent...))))
		for _, part := range parts {
			got := make([]byte, len(part))
			if _, err := io.ReadFull(whole, got); err != nil || !bytes.Equal(got, part) {
				t.Fatalf("a part of %d bytes came out wrong: %v", len(part), err)
			}
		}
	}
}

func TestRecordsAreSecretAndCannotBeTamperedWith(t *testing.T) {
	secret := bytes.Repeat([]byte("a buyer's card. "), 512)
	sent, reader := capture(t, secret, secret, secret)
	elsewhere, _ := capture(t, secret, secret)
	all := slices.Concat(slices.Concat(sent, elsewhere)...)
	if bytes.Contains(all, secret[:16]) || bytes.Count(all, sent[0][100:116]) != 1 {
		t.Error("the network shows the bytes, or that they are the same again")
	}
	changed := func(at int) []byte {
		record := slices.Clone(sent[1])
		record[at] ^= 1
		return record
	}
	for name, second := range map[string][]byte{
		"dropped": sent[2], "repeated": sent[0], "from another connection": elsewhere[1],
		"too long": changed(0), "of another length": changed(3), "changed": changed(100), "with another tag": changed(len(sent[1]) - 1),
	} {
		r := reader(bytes.NewReader(slices.Concat(sent[0], second, sent[2])))
		if got, err := io.ReadAll(r); !errors.Is(err, errBadRecord) || !bytes.Equal(got, secret) {
			t.Errorf("with the second record %s, read %d bytes and %v", name, len(got), err)
		}
		if n, err := r.Read(make([]byte, 1)); n > 0 || !errors.Is(err, errBadRecord) {
			t.Errorf("after a record %s, reading went on: %v", name, err)
		}
	}
	if _, err := io.ReadAll(reader(bytes.NewReader(sent[0][:100]))); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("half a record gave %v", err)
	}
}

func TestPartOfARecordIsASignOfLife(t *testing.T) {
	dialled, accepted := connect(t, nil, Pages)
	if dialled.(*Conn).Heard() {
		t.Error("the handshake counts as an answer")
	}
	_, err := accepted.(*Conn).NetConn().Write([]byte{0, 0, 1})
	must(t, errors.Join(err, accepted.Close()))
	if n, _ := dialled.Read(make([]byte, 1)); n > 0 || !dialled.(*Conn).Heard() || dialled.(*Conn).Heard() {
		t.Error("three bytes were not heard exactly once")
	}
}
