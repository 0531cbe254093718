package gateway

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

// A handler's time comes back from another node as the first field of its response's header, in nanoseconds. A gateway
// that does not know the field drops it, as it does any that bears the platform's name.

const (
	ranField = "\x0c\x00\x00\x00" + "Forktree-Ran" + "\x08\x00\x00\x00"
	ranBytes = len(ranField) + 8
	// A response begins with its status, and then the count of its fields.
	countAt, fieldsAt = 4, 8
)

// appendWithRan appends a response, which after a problem is empty.
func appendWithRan(dst, response []byte, ran time.Duration) []byte {
	var start [fieldsAt]byte
	rest := response[copy(start[:], response):]
	fields := binary.LittleEndian.Uint32(start[countAt:])
	if ran <= 0 || fields >= abi.MaxFields {
		return append(dst, response...)
	}
	dst = binary.LittleEndian.AppendUint32(append(dst, start[:countAt]...), fields+1)
	return append(binary.LittleEndian.AppendUint64(append(dst, ranField...), uint64(ran)), rest...)
}

// cutRan undoes appendWithRan, in place.
func cutRan(b []byte) (response []byte, ran time.Duration) {
	if len(b) < fieldsAt+ranBytes || !bytes.HasPrefix(b[fieldsAt:], []byte(ranField)) {
		return b, 0
	}
	ran, fields := time.Duration(binary.LittleEndian.Uint64(b[fieldsAt+len(ranField):])), binary.LittleEndian.Uint32(b[countAt:])
	if ran <= 0 || fields == 0 || fields > abi.MaxFields {
		return b, 0
	}
	response = b[ranBytes:]
	copy(response, b[:countAt])
	binary.LittleEndian.PutUint32(response[countAt:], fields-1)
	return response, ran
}
