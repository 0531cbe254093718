package checksum

import (
	"encoding/json"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

var values = []string{`7`, `true`, `"a node"`, `{"name":"a b\tc","room":8}`, `[{"format":1,"manifest":"RlRNMQ=="}]`}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	for _, value := range values {
		record := &mvccpb.KeyValue{Key: []byte("/key"), Value: []byte(Append("/key", value))}
		if err := Check(record); err != nil {
			t.Fatal(err)
		}
		for _, part := range [][]byte{record.Key, record.Value} {
			for bit := range 8 * len(part) {
				part[bit/8] ^= 1 << (bit % 8)
				if Check(record) == nil {
					t.Errorf("%q passes under %q", record.Value, record.Key)
				}
				part[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}

func TestRecordsReadTheSameWithAndWithoutAChecksum(t *testing.T) {
	for _, value := range values {
		if err := Check(&mvccpb.KeyValue{Key: []byte("/key"), Value: []byte(value)}); err != nil {
			t.Errorf("without one: %v", err)
		}
		var read json.RawMessage
		if err := json.Unmarshal([]byte(Append("/key", value)), &read); err != nil || string(read) != value {
			t.Errorf("%s reads as %s (%v)", value, read, err)
		}
	}
}
