package backoffice

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
)

// maxChargeBytes bounds the body of a call.
const maxChargeBytes = 1 << 10

// A charge is the body of a call to the payment provider.
type charge struct {
	Order  string `json:"order"`
	Buyer  string `json:"buyer"`
	Cents  uint64 `json:"cents"`
	DryRun bool   `json:"dry_run"`
}

// The office's answers, whole.
const (
	approved   = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 17\r\n\r\n" + `{"approved":true}`
	noChanges  = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"
	badRequest = "HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n"
)

// serve answers HTTP/1.1 until ctx ends. The office shares its cores with the fleet that is
// measured, so it does without http.Server, which starts a goroutine for every call.
func (o *Office) serve(ctx context.Context, listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return
		}
		if err != nil { // out of descriptors, most likely
			time.Sleep(10 * time.Millisecond)
			continue
		}
		go o.serveConnection(ctx, conn)
	}
}

func (o *Office) serveConnection(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	defer stop()
	reader, space := bufio.NewReader(conn), make([]byte, maxChargeBytes)
	for {
		call, err := http.ReadRequest(reader)
		if err != nil || call.ContentLength < 0 || call.ContentLength > maxChargeBytes {
			return
		}
		body := space[:call.ContentLength]
		if _, err := io.ReadFull(call.Body, body); err != nil {
			return
		}
		if _, err := io.WriteString(conn, o.answer(call, body)); err != nil || call.Close {
			return
		}
	}
}

func (o *Office) answer(call *http.Request, body []byte) string {
	if call.URL.Path == "/prices" {
		o.priceReads.Add(1)
		return noChanges // as the oracle assumes
	}
	f, known := o.paying[strings.TrimPrefix(call.URL.Path, "/charges/")]
	var c charge
	if !known || call.Method != http.MethodPost || json.Unmarshal(body, &c) != nil || c.Order == "" {
		return badRequest
	}
	if c.DryRun {
		o.dryRuns.Add(1)
		return approved
	}
	delay, fails := o.charge(f.Name, c)
	if fails > 0 {
		lockout := fmt.Sprintf(`{"locked_ms":%d}`, fails.Milliseconds())
		return fmt.Sprintf("HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\n\r\n%s", len(lockout), lockout)
	}
	time.Sleep(delay + f.PaymentTime(rand.NormFloat64()))
	return approved
}

// charge moves the money whether or not the caller waits to hear of it.
func (o *Office) charge(function string, c charge) (delay, fails time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if delay, fails = o.troubles[function].Charge(time.Since(o.born)); fails == 0 {
		o.ledger.enter(charges, c.Buyer, c.Order)
	}
	return delay, fails
}

// Trouble begins an event of which IsTrouble is true.
func (o *Office) Trouble(e scenario.Event) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.troubles[e.Function].Begin(time.Since(o.born), e)
}
