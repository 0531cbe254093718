package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A receipt that is dropped leaves a digest in a page of the history, so that a node
// which has been away for long can still find the last command that it saw.

// pagesKept bounds the history, to about half a million commands and 6 MB.
const pagesKept = 1024

// A page holds the digests of the commands after the previous page's revision, up to its own.
type page []byte

const digestBytes = 8

func pageKey(revision int64) string { return fmt.Sprintf("%s%019d", historyPrefix, revision) }

func (m mark) digest() []byte {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(m.Revision)), m.ID...))
	return sum[:digestBytes]
}

// pageOf digests the receipts, among some records, that are later than a revision.
func pageOf(records []*mvccpb.KeyValue, after int64) (p page) {
	for _, record := range records {
		if id, ok := strings.CutPrefix(string(record.Key), commandKey("")); ok && record.ModRevision > after {
			p = append(p, mark{id, record.ModRevision}.digest()...)
		}
	}
	return p
}

func (p page) has(m mark) bool {
	wanted := m.digest()
	for digest := range slices.Chunk(p, digestBytes) {
		if slices.Equal(digest, wanted) {
			return true
		}
	}
	return false
}

// getPage reads the one page that can hold a command.
func getPage(m mark) clientv3.Op {
	return clientv3.OpGet(pageKey(m.Revision), clientv3.WithRange(clientv3.GetPrefixRangeEnd(historyPrefix)), clientv3.WithLimit(1))
}
