package bench

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/lab/load"
)

// A console prints a line for each step and for each second of load. On a
// terminal the newest line of load is also redrawn as it changes.
type console struct {
	out      io.Writer
	terminal bool
	began    time.Time

	mu     sync.Mutex
	second time.Duration // the last that got a line of its own
}

func newConsole(out io.Writer) *console {
	c := &console{out: out, began: time.Now()}
	if out == nil {
		c.out = io.Discard
	} else if file, ok := out.(*os.File); ok {
		_, err := unix.IoctlGetTermios(int(file.Fd()), unix.TCGETS)
		c.terminal = err == nil
	}
	return c
}

func (c *console) step(format string, args ...any) {
	c.say("[%5.1fs] %s", time.Since(c.began).Seconds(), fmt.Sprintf(format, args...))
}

func (c *console) say(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.print(fmt.Sprintf(format, args...) + "\n")
}

func (c *console) live(at time.Duration, line string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if second := at.Truncate(time.Second); second > c.second {
		c.second = second
		c.print(line + "\n")
	} else if c.terminal {
		c.print(line)
	}
}

func (c *console) print(text string) {
	if c.terminal {
		const clearLine = "\r\x1b[K"
		text = clearLine + text
	}
	io.WriteString(c.out, text)
}

func (r *run) showProgress(p load.Progress) {
	instances, images := 0, 0
	for _, status := range r.watcher.alive() {
		instances += len(status.Instances)
		images += len(status.Images)
	}
	r.console.live(p.At, fmt.Sprintf("  %5.1f s  offered %6.0f/s  good %6.0f/s  lost %-7d instances %-4d images %d",
		p.At.Seconds(), p.OfferedRPS, p.GoodRPS, p.Lost, instances, images))
}
