package link

import (
	"sync"
	"time"
)

// A faultTimer times a lazy link's answers. Its zero value is ready to use.
type faultTimer struct {
	mu      sync.Mutex
	askedAt map[int]time.Time // by chunk, so no larger than the image
	mean    time.Duration
}

func (t *faultTimer) asked(chunk int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.askedAt == nil {
		t.askedAt = map[int]time.Time{}
	}
	t.askedAt[chunk] = time.Now()
}

func (t *faultTimer) answered(chunk int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	since, ok := t.askedAt[chunk]
	if !ok {
		return
	}
	delete(t.askedAt, chunk)
	if took := time.Since(since); t.mean == 0 {
		t.mean = took
	} else {
		t.mean += (took - t.mean) / 8
	}
}

// recent counts a fault that is still waiting as soon as it has taken longer than the mean.
func (t *faultTimer) recent(isHere func(chunk int) bool) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	longest := t.mean
	for chunk, since := range t.askedAt {
		if took := time.Since(since); took > longest && !isHere(chunk) {
			longest = took
		}
	}
	return longest
}
