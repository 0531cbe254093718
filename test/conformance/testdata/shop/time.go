package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// The upstream answers /stall only when the caller has left, /barrier once five
// are waiting, and /gate when the test says so.

func expired(err error) bool { return errors.Is(err, context.DeadlineExceeded) }

var _ = route("/guard", func(r *http.Request) []any {
	ctx, cancel := context.WithTimeout(r.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := post(ctx, "/stall", "")
	if ctx.Err() == nil {
		tell("/charge")
	}
	_, late := post(ctx, "/charge", "")
	timeout, _ := errors.AsType[net.Error](err)
	return []any{expired(err), timeout != nil && timeout.Timeout(), expired(late)}
})

var _ = route("/retry", func(r *http.Request) []any {
	ctx, cancel := context.WithTimeout(r.Context(), 100*time.Millisecond)
	defer cancel()
	tries := 0
	for ; ctx.Err() == nil; tries++ {
		post(ctx, "/stall", "")
	}
	return []any{tries <= 1}
})

var _ = route("/compute", func(r *http.Request) []any {
	ctx, cancel := context.WithTimeout(r.Context(), 50*time.Millisecond)
	defer cancel()
	for sum := [32]byte{}; ctx.Err() == nil; {
		sum = sha256.Sum256(sum[:])
	}
	return []any{ctx.Err()}
})

var _ = route("/client-timeout", func(*http.Request) []any {
	_, err := (&http.Client{Timeout: 50 * time.Millisecond}).Get(upstream + "/stall")
	timeout, _ := errors.AsType[net.Error](err)
	return []any{timeout != nil && timeout.Timeout()}
})

var _ = route("/overlap", func(r *http.Request) []any {
	var calls sync.WaitGroup
	answers := make([]any, 5)
	for i := range answers {
		calls.Go(func() { answers[i], _ = post(r.Context(), "/barrier", "") })
	}
	calls.Wait()
	return answers
})

var _ = route("/many", func(r *http.Request) []any {
	var calls sync.WaitGroup
	var answered atomic.Int32
	for range 300 {
		calls.Go(func() {
			if _, err := post(r.Context(), "/price", ""); err == nil {
				answered.Add(1)
			}
		})
	}
	calls.Wait()
	return []any{answered.Load()}
})

var _ = route("/hang-up", func(r *http.Request) []any {
	_, err := post(r.Context(), "/stall", "")
	post(r.Context(), "/charge", "")
	tell("/told", errors.Is(err, context.Canceled), r.Context().Err())
	return nil
})

var _ = route("/context-after", func(r *http.Request) []any {
	go func() {
		<-r.Context().Done()
		tell("/told", r.Context().Err())
	}()
	return nil
})

// This handler outlives its request, and then looks at it.
func init() {
	mux.Handle("/outlive", http.TimeoutHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tell("/gate")
		body, err := io.ReadAll(r.Body)
		_, late := w.Write([]byte("late"))
		tell("/told", len(body), err, r.Header.Get("Buyer"), late)
	}), 50*time.Millisecond, "too slow"))
}

var (
	price   atomic.Value
	events  = make(chan string, 1000)
	auditMu sync.Mutex
	audit   = []string{"started"}
)

func startBackground() {
	reload := func() {
		if answer, err := post(context.Background(), "/price", ""); err == nil {
			price.Store(answer)
		}
	}
	reload()
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			reload()
		}
	}()
	go func() {
		var batch []string
		for tick := time.Tick(700 * time.Millisecond); ; {
			select {
			case event := <-events:
				batch = append(batch, event)
			case <-tick:
				if len(batch) > 0 {
					tell("/events", strings.Join(batch, "\n"))
					batch = nil
				}
			}
		}
	}()
}

func flushAudit(ctx context.Context) {
	auditMu.Lock()
	defer auditMu.Unlock()
	if len(audit) > 0 {
		post(ctx, "/audit", strings.Join(audit, "\n"))
		audit = nil
	}
}

var _ = route("/price", func(*http.Request) []any { return []any{price.Load()} })

var _ = route("/order", func(r *http.Request) []any {
	buyer := r.FormValue("buyer")
	time.AfterFunc(time.Second, func() { tell("/receipt", buyer) })
	events <- buyer
	auditMu.Lock()
	defer auditMu.Unlock()
	audit = append(audit, buyer)
	return []any{"confirmed"}
})

var _ = route("/send-later", func(*http.Request) []any {
	go func() {
		tell("/gate")
		tell("/told", "sent")
	}()
	return []any{"confirmed"}
})
