package plan

import (
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// Messages travel as CBOR with named fields, so that nodes of different
// versions can plan together during an upgrade.
var encoding, _ = cbor.EncOptions{ShortestFloat: cbor.ShortestFloat16}.EncMode()

// One bad byte in a function's words must not cost the whole message, which is about every function.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// Encode returns the message as it is sent.
func Encode(m *Message) []byte {
	payload, err := encoding.Marshal(m)
	if err != nil {
		panic(err) // every field is plain data
	}
	return payload
}

// Decode is the inverse of Encode. It leaves out an import that names no source.
func Decode(payload []byte) (*Message, error) {
	m := &Message{}
	if err := decoding.Unmarshal(payload, m); err != nil {
		return nil, err
	}
	if m.Plan != nil {
		for i, p := range m.Plan.Functions {
			if slices.ContainsFunc(p.Import, func(sources []string) bool { return len(sources) == 0 }) {
				m.Plan.Functions[i].Import = nil
			}
		}
	}
	return m, nil
}
