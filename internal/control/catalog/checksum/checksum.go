// Package checksum lets a record's reader check it against what its writer meant to store.
//
// A record's JSON is followed by a CRC of its key and that JSON, with a tab for each 0 bit and a
// carriage return for each 1. To JSON that is white space, so a record reads the same with or without it.
// Records that formats 0 to 2 wrote have none. They are compact JSON, in which neither byte occurs.
package checksum

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

const (
	digits = "\t\r"
	length = 32
)

// ErrMismatch means that a record is not as it was written.
var ErrMismatch = errors.New("it fails its checksum")

// Append returns a value as it is stored under key.
func Append(key, value string) string { return value + string(sum([]byte(key), []byte(value))) }

func sum(key, value []byte) []byte {
	crc := crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value)
	text := make([]byte, length)
	for bit := range text {
		text[bit] = digits[crc>>bit&1]
	}
	return text
}

// Check fails for the first record that has a checksum, or what is left of one, and does not match it.
func Check(records ...*mvccpb.KeyValue) error {
	for _, record := range records {
		stored := record.GetValue()
		end := max(0, len(stored)-length)
		value, written := stored[:end], stored[end:]
		if bytes.ContainsAny(written, digits) && !bytes.Equal(written, sum(record.Key, value)) {
			return fmt.Errorf("record %q is damaged: %w", record.Key, ErrMismatch)
		}
	}
	return nil
}

// RecordsIn returns the records that one of etcd's answers holds, or that a transaction may write.
func RecordsIn(message any) (records []*mvccpb.KeyValue) {
	switch message := message.(type) {
	case *etcdserverpb.RangeResponse:
		return message.GetKvs()
	case *etcdserverpb.TxnResponse:
		for _, part := range message.GetResponses() {
			records = append(records, part.GetResponseRange().GetKvs()...)
			records = append(records, RecordsIn(part.GetResponseTxn())...)
		}
	case *etcdserverpb.WatchResponse:
		for _, event := range message.GetEvents() {
			records = append(records, event.GetKv())
		}
	case *etcdserverpb.TxnRequest:
		for _, branch := range [][]*etcdserverpb.RequestOp{message.GetSuccess(), message.GetFailure()} {
			for _, op := range branch {
				if put := op.GetRequestPut(); put != nil {
					records = append(records, &mvccpb.KeyValue{Key: put.Key, Value: put.Value})
				}
				records = append(records, RecordsIn(op.GetRequestTxn())...)
			}
		}
	}
	return records
}
