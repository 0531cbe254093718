// Package power gives the nodes of this machine a fencing command, which
// asks the harness to do what a machine's management controller would.
package power

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// BootTime is how long a fenced node stays off if no fault keeps it down.
const BootTime = time.Second

// A Switch takes the command's calls.
type Switch struct {
	// Program is the value for --fence-command.
	Program  string
	listener net.Listener
}

const script = `#!/usr/bin/env bash
exec 3<>/dev/tcp/127.0.0.1/%d
echo "$1" >&3
read -r problem <&3 && echo "$problem" && [ -z "$problem" ]
`

// Open writes the program into dir. Its calls wait until Serve runs.
func Open(dir string) (*Switch, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	s := &Switch{Program: filepath.Join(dir, "power-off"), listener: listener}
	if err := os.WriteFile(s.Program, fmt.Appendf(nil, script, listener.Addr().(*net.TCPAddr).Port), 0o700); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Serve calls off for each call of the program, which succeeds if off does. It
// returns once ctx has ended, and every call with it.
func (s *Switch) Serve(ctx context.Context, off func(node string) error) {
	defer context.AfterFunc(ctx, s.Close)()
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		conn, err := s.listener.Accept()
		if err != nil {
			return
		}
		calls.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })() // the caller may be frozen
			node, err := bufio.NewReader(conn).ReadString('\n')
			if err == nil {
				err = off(strings.TrimSpace(node))
			}
			if err != nil {
				fmt.Fprint(conn, err)
			}
			fmt.Fprintln(conn)
		})
	}
}

// Close makes the program fail from now on.
func (s *Switch) Close() { s.listener.Close() }
