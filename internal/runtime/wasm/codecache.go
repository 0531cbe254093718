package wasm

import (
	"crypto/sha256"
	"os"
	"slices"
	"sync"

	"github.com/forktree/forktree/internal/memory/image/memfile"
)

// cachedModules is small because each holds tens of megabytes of memory.
const cachedModules = 2

// A codeCache keeps the machine code of the modules last deployed here, since
// publishing new data usually comes with the same module.
type codeCache struct {
	mu      sync.Mutex
	entries []cachedCode // oldest first
}

type cachedCode struct {
	module [sha256.Size]byte
	file   *os.File // sealed
}

// open returns a file of the module's machine code, for the caller to close.
func (c *codeCache) open(module []byte, compile func() ([]byte, error)) (*os.File, error) {
	sum := sha256.Sum256(module)
	if file := c.find(sum); file != nil {
		return file, nil
	}
	code, err := compile()
	if err != nil {
		return nil, err
	}
	file, err := memfile.New("forktree-code", 0)
	if err != nil {
		return nil, err
	}
	if _, err = file.Write(code); err == nil {
		err = memfile.Seal(file)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.entries) == cachedModules {
		c.entries[0].file.Close()
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	c.entries = append(c.entries, cachedCode{sum, file})
	return memfile.Reopen(file)
}

func (c *codeCache) find(sum [sha256.Size]byte) *os.File {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, entry := range c.entries {
		if entry.module == sum {
			file, _ := memfile.Reopen(entry.file) // a failure is a miss
			return file
		}
	}
	return nil
}

func (c *codeCache) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, entry := range c.entries {
		entry.file.Close()
	}
	c.entries = nil
}
