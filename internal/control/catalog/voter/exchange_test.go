package voter

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/transport"
)

// asking returns a voter whose only peer sends a state, after it has taken so long to read it.
func asking(t *testing.T, reading time.Duration) *Voter {
	token := identity.NewToken()
	open := func(name string) *transport.Transport {
		credentials, err := identity.New(token, name)
		must(t, err)
		peers, err := transport.New(transport.Config{Listen: "127.0.0.1:0", Credentials: credentials})
		must(t, err)
		t.Cleanup(func() { peers.Close() })
		return peers
	}
	other := open("other")
	other.Handle(recoveryProtocol, func(conn net.Conn, _ string) {
		defer conn.Close()
		conn.Read(make([]byte, 1))
		time.Sleep(reading)
		patientConn{conn}.send(&state{})
	})
	return &Voter{lifetime: t.Context(), config: Config{Transport: open("v"), Voters: map[string]string{"other": other.Addr()}}}
}

func TestStateThatTakesLongToReadIsWaitedForInTheEnd(t *testing.T) {
	t.Parallel()
	v := asking(t, silence+time.Second)
	for range 3 {
		if _, err := v.fetch("other", askDisk); err == nil {
			return
		}
	}
	t.Fatal("the voter gave up too early each time")
}

func TestAnswerBeyondItsBoundIsNotCutInSilence(t *testing.T) {
	t.Parallel()
	if _, err := asking(t, 0).ask("other", askDisk, 8); err == nil || !strings.Contains(err.Error(), "over 8 bytes") {
		t.Fatalf("the question ended with %v", err)
	}
}
