// Package speedtest measures how fast a node receives from several others at once, as
// it does in a copy. On rented machines one connection carried less than half as much.
//
// The client sends a size, as four bytes, and the server answers with that many zeros.
// Sizes grow only while they come quickly, so that on a slow link a test never holds
// up other traffic for long. The first half of a test opens the connections' windows and
// uses up any burst that a rate limiter allows, and only the second half is timed.
package speedtest

import (
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"
)

// Protocol names the test's connections.
const Protocol = "speedtest/1"

const (
	// Each half of a test ends after so many bytes or so much time, whichever is first.
	halfBytes, halfTime = 6 << 20, 100 * time.Millisecond

	firstBytes, mostBytes = 16 << 10, 1 << 20
	quickly               = 25 * time.Millisecond // far above a round trip, even on a busy machine
	timeout               = 2 * time.Second
)

// A test counts what all its connections receive.
type test struct {
	mu     sync.Mutex
	warm   bool      // the first half has ended
	began  time.Time // of the present half
	bytes  int       // in it
	result float64
}

// count reports whether the test goes on.
func (t *test) count(bytes int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes += bytes
	switch took := time.Since(t.began); {
	case t.result > 0, t.bytes < halfBytes && took < halfTime:
	case t.warm:
		t.result = float64(t.bytes) / took.Seconds()
	default:
		t.warm, t.began, t.bytes = true, time.Now(), 0
	}
	return t.result == 0
}

// Run tests the connections together, and closes them. The result is in bytes a second.
func Run(conns []net.Conn) (float64, error) {
	t := &test{began: time.Now()}
	var pulling sync.WaitGroup
	for _, conn := range conns {
		pulling.Go(func() { t.pull(conn) })
	}
	if pulling.Wait(); t.result == 0 {
		return 0, errors.New("every connection failed")
	}
	return t.result, nil
}

func (t *test) pull(conn net.Conn) {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(timeout))
	buffer := make([]byte, 64<<10)
	for size := firstBytes; binary.Write(conn, binary.BigEndian, uint32(size)) == nil; {
		asked := time.Now()
		for left := size; left > 0; {
			n, err := conn.Read(buffer[:min(left, len(buffer))])
			if left -= n; err != nil || !t.count(n) {
				return
			}
		}
		if time.Since(asked) < quickly {
			size = min(4*size, mostBytes)
		}
	}
}

var zeros [256 << 10]byte

// Serve answers one test, and closes the connection. It sends no more than a test needs.
func Serve(conn net.Conn, _ string) {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(timeout))
	for allowed := 3 * halfBytes; ; {
		var size uint32
		if binary.Read(conn, binary.BigEndian, &size) != nil || int(size) > allowed {
			return
		}
		allowed -= int(size)
		for left := int(size); left > 0; left -= len(zeros) {
			if _, err := conn.Write(zeros[:min(left, len(zeros))]); err != nil {
				return
			}
		}
	}
}
