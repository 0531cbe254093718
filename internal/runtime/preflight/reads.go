package preflight

import (
	"crypto/sha256"
	"net/http"
	"regexp"
	"sync"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/sqltext"
)

// Reads is what a function has read as it started, and so may hold in its snapshot.
// The zero value is empty.
type Reads struct {
	mu       sync.Mutex
	subjects map[[sha256.Size]byte]bool
}

var selects = regexp.MustCompile(`(?is)\bselect\b.*\bfrom\b`)

func isRead(call Call) bool {
	if call.Database {
		return selects.Match(call.Bytes)
	}
	request, err := abi.ParseRequest(call.HTTP)
	return err == nil && request.Method == http.MethodGet
}

// MayWrite reports whether a call may have an effect.
func MayWrite(call Call) bool {
	if text := string(call.Bytes); call.Database {
		return !call.Idle && (!sqltext.Reads(text) || sqltext.CallsFunction(text))
	}
	return !isRead(call)
}

// Add passes over a call that reads nothing.
func (r *Reads) Add(call Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.subjects == nil {
		r.subjects = map[[sha256.Size]byte]bool{}
	}
	if len(r.subjects) < maxCalls && isRead(call) {
		r.subjects[sha256.Sum256([]byte(call.Subject()))] = true
	}
}

// Has reports whether a call asks for something that was read.
func (r *Reads) Has(call Call) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.subjects[sha256.Sum256([]byte(call.Subject()))]
}
