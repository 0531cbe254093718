package wasm

import (
	"net"
	"os"
)

// A socket is the node's end of the pair that carries a worker's orders.
type socket struct{ *net.UnixConn }

func newSocket(file *os.File) (*socket, error) {
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return &socket{conn.(*net.UnixConn)}, nil
}

func (s *socket) Read(data, control []byte) (n, controlBytes int, err error) {
	n, controlBytes, _, _, err = s.ReadMsgUnix(data, control)
	return n, controlBytes, err
}

func (s *socket) Write(data, control []byte) (n int, err error) {
	n, _, err = s.WriteMsgUnix(data, control, nil)
	return n, err
}
