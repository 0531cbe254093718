package load

import (
	"errors"
	"fmt"
	"os"
	"sync"
)

// A recorder writes the record file from a goroutine of its own, so that a
// disk busy with snapshots does not hold up the load.
type recorder struct {
	batch   []Record
	batches chan []Record
	spare   sync.Pool // of *[]Record
	done    chan error
}

// recorderBacklog is in batches, one for each tick: 20 s of a stalled disk.
// Beyond it the generator waits, and that shows as lag.
const recorderBacklog = 2000

// newRecorder returns nil, which discards records, for an empty path.
func newRecorder(path string) (*recorder, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create the record: %w", err)
	}
	r := &recorder{batches: make(chan []Record, recorderBacklog), done: make(chan error, 1)}
	go func() {
		w := NewRecordWriter(file)
		for batch := range r.batches {
			for i := range batch {
				w.Write(&batch[i])
			}
			w.Flush() // an error stays, and Close returns it
			r.spare.Put(&batch)
		}
		r.done <- errors.Join(w.Close(), file.Close())
	}()
	return r, nil
}

func (r *recorder) add(record *Record) {
	if r != nil {
		r.batch = append(r.batch, *record)
	}
}

func (r *recorder) flush() {
	if r == nil || len(r.batch) == 0 {
		return
	}
	r.batches <- r.batch
	r.batch = nil
	if spare, ok := r.spare.Get().(*[]Record); ok {
		r.batch = (*spare)[:0]
	}
}

func (r *recorder) close() error {
	if r == nil {
		return nil
	}
	r.flush()
	close(r.batches)
	if err := <-r.done; err != nil {
		return fmt.Errorf("write the record: %w", err)
	}
	return nil
}
