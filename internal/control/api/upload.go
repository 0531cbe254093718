package api

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/memory/image/memfile"
	"github.com/forktree/forktree/internal/runtime"
)

// uploadLife is how long an upload waits for its deploy, which a client sends at once.
const uploadLife = time.Minute

// An upload is an artifact in memory.
type upload struct {
	content []byte
	release func()
}

// uploads holds artifacts between their arrival and their deploys, and at most maxDeploys.
type uploads struct {
	mu       sync.Mutex // guards the rest
	arriving int
	waiting  map[string]upload
}

func (u *uploads) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !u.admit() {
		http.Error(w, fmt.Sprintf("this node already has %d uploads; try again when a deploy has ended", maxDeploys), http.StatusTooManyRequests)
		return
	}
	arrived := sync.OnceFunc(func() { u.arriving-- })
	defer func() { // also after a panic
		u.mu.Lock()
		defer u.mu.Unlock()
		arrived()
	}()
	content, release, err := memfile.Fill("forktree-upload", func(file *os.File) error {
		_, err := io.Copy(file, http.MaxBytesReader(w, r.Body, runtime.MaxArtifactBytes))
		return err
	})
	name := rand.Text()
	u.mu.Lock()
	if arrived(); err == nil {
		u.waiting[name] = upload{content, release}
	}
	u.mu.Unlock()
	if err != nil {
		http.Error(w, fmt.Sprintf("receiving the function, which may have up to %d GiB: %v", runtime.MaxArtifactBytes>>30, err), http.StatusBadRequest)
		return
	}
	time.AfterFunc(uploadLife, func() {
		if forgotten, err := u.take(name); err == nil {
			forgotten.release()
		}
	})
	io.WriteString(w, name)
}

func (u *uploads) admit() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.waiting == nil {
		u.waiting = map[string]upload{}
	}
	if u.arriving+len(u.waiting) >= maxDeploys {
		return false
	}
	u.arriving++
	return true
}

// take hands an upload over, once.
func (u *uploads) take(name string) (upload, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	found, ok := u.waiting[name]
	if !ok {
		return found, errorf(connect.CodeNotFound, "this node no longer has the upload; deploy again")
	}
	delete(u.waiting, name)
	return found, nil
}
