package voter

import (
	"errors"
	"os"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// salvage reads data whose checkpoint is damaged from etcd's own database and the log. Its records
// are checked against their writers' checksums. Nothing vouches for the rest, so this takes an operator's word.
func salvage(data string) (*state, error) {
	db, err := os.ReadFile(datadir.ToBackendFileName(data))
	if err != nil {
		return nil, err
	}
	s := &state{DB: db}
	err = viewDatabase(db, func(tx *bbolt.Tx) error {
		s.readPosition(tx)
		s.Voters = tx.Bucket(schema.Members.Name()).Stats().KeyN
		return tx.Bucket(schema.Key.Name()).ForEach(func(_, stored []byte) error {
			_, err := checkStored(stored)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	if err := readLog(data, s); s.Cluster == 0 { // otherwise it has the entries before any damage
		return nil, errors.Join(errors.New("the log does not name its cluster"), err)
	}
	return s, s.readHistory()
}
