package voter

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/etcd/server/v3/embed"
)

// maxStateBytes is etcd's limit on its database, with room for a log of the largest entries, several checkpoints long.
const maxStateBytes = quotaBytes + 8*checkpointEntries*embed.DefaultMaxRequestBytes

// A state is all that a member is started from: a database, and the log that
// follows it. The zero value is an empty disk.
type state struct {
	Cluster uint64 // random, chosen when the cluster was born
	Voters  int
	Term    uint64 // the latest that its holder knew of

	DB      bulk    `cbor:",omitempty"`
	DBIndex uint64  // of the last entry applied to DB
	DBTerm  uint64  // of that entry
	Entries []entry `cbor:",omitempty"`
	// Confirmed is how many of the entries their holder knew to be committed.
	Confirmed int

	// Damage says why some or all of the disk was unreadable. The rest is true
	// but may lack confirmed writes.
	Damage string

	// These are not stored or sent.
	holder  string // the voter that it came from
	history `cbor:"-"`
}

// An entry of the raft log. Membership is fixed, so all are of the normal type.
type entry struct {
	_    struct{} `cbor:",toarray"`
	Term uint64
	Data bulk
}

func (s *state) empty() bool { return len(s.DB) == 0 }

func (s *state) sound() bool { return !s.empty() && s.Damage == "" }

func (s *state) lastIndex() uint64 { return s.DBIndex + uint64(len(s.Entries)) }

func (s *state) lastTerm() uint64 {
	if len(s.Entries) == 0 {
		return s.DBTerm
	}
	return s.Entries[len(s.Entries)-1].Term
}

// compareLogs is raft's order: of any two logs, the greater holds every
// committed entry that the lesser does.
func compareLogs(a, b *state) int {
	return cmp.Or(cmp.Compare(a.lastTerm(), b.lastTerm()), cmp.Compare(a.lastIndex(), b.lastIndex()))
}

// bulk is decoded in place, since a state can take over a gigabyte.
type bulk []byte

// The first byte of a CBOR item is its kind, plus how many bytes of a number follow.
const (
	cborNumber, cborBytes, cborText, cborArray = 0x00, 0x40, 0x60, 0x80
	cborLengthOf1, cborLengthOf8               = 24, 27
)

func cborHead[N int | uint64](kind byte, number N) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind + cborLengthOf8}, uint64(number))
}

func (b *bulk) UnmarshalCBOR(item []byte) error {
	if size := item[0] - cborBytes; size >= cborLengthOf1 && size <= cborLengthOf8 {
		*b = slices.Clip(item[1+1<<(size-cborLengthOf1):])
		return nil
	}
	return cbor.Unmarshal(item, (*[]byte)(b))
}

// seal encodes a state for the disk or the network, followed by its hash. The library would
// copy the database and the log three times, so those two fields are added here, as parts.
func (s *state) seal() [][]byte {
	rest := *s
	rest.DB, rest.Entries = nil, nil
	head, err := cbor.Marshal(&rest)
	if err != nil {
		panic(err) // plain data
	}
	head[0] += 2 // the count of fields
	field := func(name string, kind byte, length int) []byte {
		return slices.Concat(cborHead(cborText, len(name)), []byte(name), cborHead(kind, length))
	}
	parts := [][]byte{head, field("DB", cborBytes, len(s.DB)), s.DB, field("Entries", cborArray, len(s.Entries))}
	for _, e := range s.Entries {
		parts = append(parts, slices.Concat(cborHead(cborArray, 2), cborHead(cborNumber, e.Term), cborHead(cborBytes, len(e.Data))), e.Data)
	}
	return withHash(parts...)
}

func withHash(body ...[]byte) [][]byte {
	sum := sha256.New()
	for _, part := range body {
		sum.Write(part)
	}
	return append(body, sum.Sum(nil))
}

func unseal(sealed []byte) (*state, error) {
	if len(sealed) < sha256.Size {
		return nil, errors.New("the state is missing or cut short")
	}
	body, want := sealed[:len(sealed)-sha256.Size], sealed[len(sealed)-sha256.Size:]
	if sum := sha256.Sum256(body); !bytes.Equal(sum[:], want) {
		return nil, errors.New("the state does not match its hash")
	}
	decoder, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	if err != nil {
		return nil, err
	}
	var s state
	if err := decoder.Unmarshal(body, &s); err != nil {
		return nil, err
	}
	return &s, nil
}
