package plan

import (
	"encoding/binary"
	"errors"
	"maps"

	"github.com/fxamacker/cbor/v2"

	"github.com/forktree/forktree/internal/plan/pack"
)

// A message travels in one of two forms. Any can go as CBOR with named fields, which nodes of all versions read. Between
// nodes that have told each other of the same layout, the four periodic ones go packed: each as its difference from the last.

// A Codec is one node's end of its links to all others. It is for one goroutine.
type Codec struct {
	links      map[string]*link
	lastStream pack.Stream
}

// NewCodec takes a number that differs from those of the node's earlier lives.
func NewCodec(seed uint32) *Codec {
	return &Codec{links: map[string]*link{}, lastStream: pack.Stream(seed)}
}

type link struct {
	packs   bool // the other node's last payload had this one's layout
	streams [tables]*streams
}

// streams are one table's, in both directions.
type streams struct {
	out pack.Encoder[periodic]
	in  pack.Decoder[periodic]
}

// A periodic is a Message that can be packed.
type periodic struct {
	Report     *Report
	Orders     *Orders
	SiteReport *SiteReport
	Plan       *Plan
}

func (p *periodic) message() *Message {
	return &Message{Report: p.Report, Orders: p.Orders, SiteReport: p.SiteReport, Plan: p.Plan}
}

var (
	format = pack.NewFormat[periodic]()
	layout = format.Layout()
)

// A packed payload opens with its Table, which no CBOR map does, and the layout.
const packedHeader = 5

// A named payload is the other form.
type named struct {
	Message
	Layout uint32  `cbor:",omitempty"`
	Broken *broken `cbor:",omitempty"` // in place of a message
}

// broken answers a packed payload that could not be read.
type broken struct {
	Table  Table
	Stream pack.Stream
}

func (c *Codec) link(node string) *link {
	l := c.links[node]
	if l == nil {
		l = &link{}
		c.links[node] = l
	}
	return l
}

func (l *link) of(table Table) *streams {
	if l.streams[table] == nil {
		l.streams[table] = &streams{pack.Encoder[periodic]{Format: format}, pack.Decoder[periodic]{Format: format}}
	}
	return l.streams[table]
}

// SetFleet forgets the nodes that have left.
func (c *Codec) SetFleet(fleet *Fleet) {
	maps.DeleteFunc(c.links, func(node string, _ *link) bool { return !fleet.Has(node) })
}

// Encode returns the payload to send to the node.
func (c *Codec) Encode(to string, m *Message) []byte {
	l := c.link(to)
	table, isPeriodic := m.table()
	if !isPeriodic || !l.packs {
		return Encode(m)
	}
	payload := binary.LittleEndian.AppendUint32(append(make([]byte, 0, 128), byte(table)), layout)
	return l.of(table).out.Append(payload, &periodic{m.Report, m.Orders, m.SiteReport, m.Plan}, func() pack.Stream {
		c.lastStream++
		return c.lastStream
	})
}

// Decode takes a payload from the node. It may return a message, or a payload to send back, or neither.
// Nobody may change the message.
func (c *Codec) Decode(from string, payload []byte) (_ *Message, answer []byte, _ error) {
	l := c.link(from)
	if len(payload) >= packedHeader && Table(payload[0]) < tables {
		l.noteLayout(binary.LittleEndian.Uint32(payload[1:]))
		return l.unpack(Table(payload[0]), payload[packedHeader:])
	}
	var n named
	if err := decoding.Unmarshal(payload, &n); err != nil {
		return nil, nil, err
	}
	if n.Broken != nil && n.Broken.Table < tables {
		unread := l.of(n.Broken.Table).out.Broken(n.Broken.Stream)
		if l.noteLayout(n.Layout); unread != nil {
			answer = c.Encode(from, unread.message())
		}
		return nil, answer, nil
	}
	l.noteLayout(n.Layout)
	return &n.Message, nil, nil
}

func (l *link) noteLayout(theirs uint32) {
	if l.packs = theirs == layout; !l.packs {
		l.streams = [tables]*streams{}
	}
}

func (l *link) unpack(table Table, payload []byte) (_ *Message, answer []byte, err error) {
	if l.packs {
		var p *periodic
		if p, err = l.of(table).in.Decode(payload); err == nil {
			return p.message(), nil, nil
		} else if errors.Is(err, pack.ErrRepeated) {
			return nil, nil, nil
		} else if !errors.Is(err, pack.ErrMissed) {
			return nil, nil, err // an answer would only bring the same again
		}
	}
	return nil, marshal(&named{Layout: layout, Broken: &broken{table, pack.StreamOf(payload)}}), nil
}

var encoding, _ = cbor.EncOptions{ShortestFloat: cbor.ShortestFloat16}.EncMode()

// One bad byte in a function's words must not cost the whole message, which is about every function.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func marshal(n *named) []byte {
	payload, err := encoding.Marshal(n)
	if err != nil {
		panic(err) // every field is plain data
	}
	return payload
}

// Encode returns a message in the form that any node reads.
func Encode(m *Message) []byte { return marshal(&named{Message: *m, Layout: layout}) }

// Decode is the inverse of Encode.
func Decode(payload []byte) (*Message, error) {
	m := &Message{}
	return m, decoding.Unmarshal(payload, m)
}
