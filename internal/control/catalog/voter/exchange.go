package voter

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"
)

// On recoveryProtocol a voter sends one question, a byte, and the other sends
// its answer and hangs up. Hanging up without one is a refusal.
const (
	recoveryProtocol = "etcd-recovery/1"

	askStatus    = 's' // a voterStatus, as JSON
	askCommitted = 'c' // a sealed state that includes a write committed just now
	askDisk      = 'd' // a sealed state of all that the disk holds
)

// silence is how long either side waits for the other's next bytes.
const silence = 5 * time.Second

// maxReadDoublings bounds the wait for a state's first byte, which follows the reading of all of it.
// That wait begins as silence, and doubles each time that it was too short.
const maxReadDoublings = 5

type voterStatus struct {
	name               string
	Voters             []string
	Running, HasLeader bool
}

func (v *Voter) serveRecovery(conn net.Conn) {
	defer conn.Close()
	patient := patientConn{conn}
	var question [1]byte
	if _, err := io.ReadFull(patient, question[:]); err != nil {
		return
	}
	// The asker notices any failure to answer, and asks again.
	switch running := v.child.Load(); question[0] {
	case askStatus:
		json.NewEncoder(patient).Encode(voterStatus{Voters: v.names, Running: running != nil, HasLeader: running.status().Leader != 0})
	case askCommitted:
		if source, err := v.dialChild(v.lifetime, committedSocket); err == nil {
			defer source.Close()
			source.SetReadDeadline(time.Now().Add(silence << maxReadDoublings))
			if _, err := io.CopyN(patient, source, 1); err == nil {
				io.Copy(patient, patientConn{source})
			}
		}
	case askDisk:
		if s, err := v.readDisk(); err == nil {
			patient.send(s)
		}
		debug.FreeOSMemory() // see fetch
	}
}

func (v *Voter) ask(name string, question byte, limit int64) ([]byte, error) {
	conn, err := v.dialVoter(name, recoveryProtocol)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(v.lifetime, func() { conn.Close() })()
	patient := patientConn{conn}
	if _, err := patient.Write([]byte{question}); err != nil {
		return nil, err
	}
	wait, first := silence, make([]byte, 1)
	if question != askStatus {
		wait <<= min(v.slowReads, maxReadDoublings)
	}
	conn.SetReadDeadline(time.Now().Add(wait))
	if _, err := io.ReadFull(conn, first); errors.Is(err, io.EOF) {
		return nil, errors.New("it is not ready to answer")
	} else if err != nil {
		return nil, err
	}
	answer, err := io.ReadAll(io.MultiReader(bytes.NewReader(first), io.LimitReader(patient, limit)))
	if int64(len(answer)) > limit {
		return nil, fmt.Errorf("its answer has over %d bytes", limit)
	}
	return answer, err
}

var errOtherVoters = errors.New("give all the same")

// pollOthers returns the status of the other voters that answer, and why the
// rest do not.
func (v *Voter) pollOthers() (others []voterStatus, missing error) {
	var mu sync.Mutex
	var polls sync.WaitGroup
	for _, name := range v.names {
		if name == v.config.Name {
			continue
		}
		polls.Go(func() {
			status := voterStatus{name: name}
			answer, err := v.ask(name, askStatus, 1<<16)
			if err == nil {
				err = json.Unmarshal(answer, &status)
			}
			if err == nil && !slices.Equal(status.Voters, v.names) {
				err = fmt.Errorf("its voters are %v, and ours %v; %w", status.Voters, v.names, errOtherVoters)
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				missing = errors.Join(missing, fmt.Errorf("voter %s: %w", name, err))
			} else {
				others = append(others, status)
			}
		})
	}
	polls.Wait()
	return others, missing
}

func (v *Voter) fetch(name string, question byte) (s *state, err error) {
	sealed, err := v.ask(name, question, maxStateBytes)
	if err == nil {
		s, err = unseal(sealed)
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		v.slowReads++
	}
	if err != nil {
		return nil, fmt.Errorf("get the state of voter %s: %w", name, err)
	}
	debug.FreeOSMemory() // the collector would let as much garbage pile up as all the states in hand
	s.holder = name
	return s, s.readHistory()
}

// A patientConn allows a transfer any length of time, as long as it moves.
type patientConn struct{ conn net.Conn }

func (c patientConn) Read(p []byte) (int, error) {
	c.conn.SetReadDeadline(time.Now().Add(silence))
	return c.conn.Read(p)
}

func (c patientConn) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, 64<<10) {
		c.conn.SetWriteDeadline(time.Now().Add(silence))
		n, err := c.conn.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// send leaves it to the other side to notice a failure.
func (c patientConn) send(s *state) {
	buffered := bufio.NewWriterSize(c, 64<<10) // which keeps its first error
	for _, part := range s.seal() {
		buffered.Write(part)
	}
	buffered.Flush()
}
