package exchange

import (
	"bytes"
	"testing"
)

func TestAGrownMessageKeepsItsBytesAndShowsNoOthers(t *testing.T) {
	for _, size := range []int{0, 1, roomStep, roomStep + 1, WholeBytes, 2 * WholeBytes} {
		for _, head := range []string{"an earlier buyer's", "mine"} {
			message := Grow([]byte(head), size)
			if string(message) != head || cap(message)-len(message) < size {
				t.Fatalf("with %d more it is %.50q, of capacity %d", size, message, cap(message))
			}
			Recycle(append(message, bytes.Repeat([]byte("x"), size)...))
		}
	}
}
