package voter

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/forktree/forktree/internal/sys/durable"
)

// segmentsKept is how many of the log's segments stay in any case, as in etcd.
const segmentsKept = 5

// purgeLog removes the oldest segments, as far as neither etcd nor a checkpoint at
// this index needs them. etcd's own purging is off, since it knows nothing of the checkpoint.
func purgeLog(data string, checkpoint uint64) error {
	dir := datadir.ToWALDir(data)
	names, err := fileutil.ReadDir(dir, fileutil.WithExt(".wal")) // sorted, which is the log's order
	for ; err == nil && len(names) > segmentsKept; names = names[1:] {
		var sequence, next uint64 // a segment is named for the first entry that it may hold
		if _, err := fmt.Sscanf(names[1], "%016x-%016x.wal", &sequence, &next); err != nil || next > checkpoint {
			return err
		}
		var segment *fileutil.LockedFile
		if segment, err = fileutil.TryLockFile(filepath.Join(dir, names[0]), os.O_WRONLY, 0o600); errors.Is(err, fileutil.ErrLocked) {
			return nil // etcd holds those since its own last snapshot
		} else if err == nil {
			err = errors.Join(os.Remove(segment.Name()), segment.Close(), durable.SyncDirs(dir))
		}
	}
	return err
}
