package wasm

import (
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
	name string
	file *os.File // sealed
}

// open returns a file of the named machine code, for the caller to close.
func (c *codeCache) open(name string, compile func() ([]byte, error)) (*os.File, error) {
	if file := c.find(name); file != nil {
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
	c.entries = append(c.entries, cachedCode{name, file})
	return memfile.Reopen(file)
}

func (c *codeCache) find(name string) *os.File {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, entry := range c.entries {
		if entry.name == name {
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
