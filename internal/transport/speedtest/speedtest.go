// Package speedtest measures how fast one node receives from another.
//
// The client sends a size, as four bytes, and the server answers with that many
// zeros. The sizes grow fourfold, which opens the connection's window and uses up any
// burst that a rate limiter allows, and only the last is timed. On a slow link they
// stop growing early, so that a test never holds up other traffic for long.
package speedtest

import (
	"encoding/binary"
	"io"
	"net"
	"time"
)

// Protocol names the test's connections.
const Protocol = "speedtest"

const (
	firstBytes, lastBytes = 16 << 10, 4 << 20
	// longEnough is a round that is not worth following with a larger one.
	longEnough = 25 * time.Millisecond
	timeout    = 2 * time.Second
)

var zeros [256 << 10]byte

// Run tests the connection and closes it. The result is in bytes a second.
func Run(conn net.Conn) (float64, error) {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(timeout))
	buffer := make([]byte, 64<<10)
	for size := firstBytes; ; size *= 4 {
		began := time.Now()
		if err := binary.Write(conn, binary.BigEndian, uint32(size)); err != nil {
			return 0, err
		}
		for left := size; left > 0; left -= len(buffer) {
			if _, err := io.ReadFull(conn, buffer[:min(left, len(buffer))]); err != nil {
				return 0, err
			}
		}
		if took := time.Since(began); size >= lastBytes || took >= longEnough {
			return float64(size) / took.Seconds(), nil
		}
	}
}

// Serve answers one test, and closes the connection. It sends no more than a test needs.
func Serve(conn net.Conn, _ string) {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(timeout))
	for allowed := 2 * lastBytes; ; {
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
