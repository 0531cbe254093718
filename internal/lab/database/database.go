// Package database runs a PostgreSQL server that lasts no longer than its caller.
package database

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/forktree/forktree/internal/sys/poll"
)

// Needs says what must be installed.
const Needs = "PostgreSQL (Debian's postgresql package)"

const standardPort = 5432

// A Server listens on a Unix socket in a private folder.
type Server struct {
	Address string
	*pgxpool.Pool

	dir    string
	server *exec.Cmd
	gone   chan struct{}
}

// programs returns the folder of the server's programs, which Debian keeps off the PATH.
func programs() string {
	if path, err := exec.LookPath("initdb"); err == nil {
		return filepath.Dir(path)
	}
	if found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb"); len(found) > 0 {
		return filepath.Dir(found[len(found)-1])
	}
	return ""
}

// Installed reports whether Start can work.
func Installed() bool { return programs() != "" }

// Start creates a database, and runs the statements of schema in it.
func Start(ctx context.Context, schema string) (*Server, error) { return StartOnPort(ctx, schema, 0) }

// StartOnPort is Start for a server that also listens on a port of 127.0.0.1, unless
// that is 0. There it asks for passwords, by SCRAM.
func StartOnPort(ctx context.Context, schema string, port int) (_ *Server, err error) {
	if !Installed() {
		return nil, errors.New("this needs " + Needs)
	}
	s := &Server{gone: make(chan struct{})}
	if s.dir, err = os.MkdirTemp("", "forktree-pg-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.Stop()
		}
	}()
	if err := s.launch(port); err != nil {
		return nil, err
	}
	s.Address = fmt.Sprintf("postgres://lab@/postgres?port=%d&host=%s", cmp.Or(port, standardPort), s.dir)
	if s.Pool, err = pgxpool.New(ctx, s.Address); err != nil {
		return nil, err
	}
	for s.Ping(ctx) != nil {
		if poll.Closed(s.gone) || !poll.Sleep(ctx, 20*time.Millisecond) {
			log, _ := os.ReadFile(filepath.Join(s.dir, "log"))
			return nil, fmt.Errorf("PostgreSQL did not start: %s", log)
		}
	}
	_, err = s.Exec(ctx, schema)
	return s, err
}

func (s *Server) launch(port int) error {
	owner, err := s.owner()
	if err != nil {
		return err
	}
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(programs(), name), append(args, "-D", "data")...)
		// SIGQUIT ends the server and all its children at once.
		cmd.Dir, cmd.SysProcAttr = s.dir, &syscall.SysProcAttr{Credential: owner, Pdeathsig: syscall.SIGQUIT}
		return cmd
	}
	runtime.LockOSThread() // Pdeathsig follows the thread, which another goroutine could otherwise take and end
	defer runtime.UnlockOSThread()
	if out, err := command("initdb", "-U", "lab", "--auth-local", "trust", "--auth-host", "scram-sha-256", "-E", "UTF8", "--locale", "C", "--no-sync").CombinedOutput(); err != nil {
		return fmt.Errorf("initdb: %w: %s", err, out)
	}
	log, err := os.Create(filepath.Join(s.dir, "log"))
	if err != nil {
		return err
	}
	defer log.Close()
	host := ""
	if port != 0 {
		host = "127.0.0.1"
	}
	// Nothing crashes this server, so it has no need to wait for its disk.
	server := command("postgres", "-k", s.dir, "-p", fmt.Sprint(cmp.Or(port, standardPort)), "-h", host, "-c", "fsync=off", "-c", "max_connections=500")
	server.Stdout, server.Stderr = log, log
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // Pdeathsig follows the thread
		err := server.Start()
		started <- err
		if err == nil {
			_ = server.Wait() // its log says more
			close(s.gone)
		}
	}()
	if err = <-started; err == nil {
		s.server = server
	}
	return err
}

// owner is nil unless this is root, as which PostgreSQL refuses to run.
func (s *Server) owner() (*syscall.Credential, error) {
	if os.Getuid() != 0 {
		return nil, nil
	}
	account, err := user.Lookup("postgres")
	if err != nil {
		return nil, err
	}
	uid, _ := strconv.Atoi(account.Uid) // both are numbers on Linux
	gid, _ := strconv.Atoi(account.Gid)
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, os.Chown(s.dir, uid, gid)
}

// Stop ends the server, and deletes its data.
func (s *Server) Stop() {
	if s.server != nil {
		_ = s.server.Process.Signal(syscall.SIGQUIT) // fails only if it has ended
		<-s.gone
	}
	if s.Pool != nil {
		s.Close()
	}
	os.RemoveAll(s.dir)
}
