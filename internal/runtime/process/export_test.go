package process

import (
	"context"
	"io"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
)

const DoubtAfter = doubtAfter

func readResponse(dst []byte, from io.Reader, method string, maxBodyBytes int64) ([]byte, framing, error) {
	r := newHTTP1Response(from)
	defer r.recycle()
	if err := r.readHead(method, "", ""); err != nil {
		return nil, r.framing, err
	}
	response, err := r.readWhole(dst, maxBodyBytes, false)
	return response, r.framing, err
}

// ColdStart starts a server as Warm does, but takes no snapshot of it.
func ColdStart(ctx context.Context, of runtime.Runtime, fn manifest.Function, artifact []byte) (runtime.Instance, error) {
	w := &warmup{runtime: of.(*processRuntime), fn: fn, artifact: artifact}
	tool, err := w.runtime.criu()
	if err != nil {
		return nil, err
	}
	j, err := tool.NewJail()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, j.Close)
	p, err := w.startParent(ctx, j)
	context.AfterFunc(ctx, w.container.close)
	if err == nil {
		p.pid, err = p.cell.OuterPID(p.first)
	}
	return p.instance, err
}

// IsClone reports whether an instance was restored from a checkpoint, with a pager.
func IsClone(of runtime.Instance) bool {
	in, ok := of.(*instance)
	return ok && in.pages != nil
}

// StopConnectionsAging keeps an instance's connections however slow the test is. It must not have had a request yet.
func StopConnectionsAging(of runtime.Instance) {
	now := time.Now()
	keptOf(of).now = func() time.Time { return now }
}

func keptOf(of runtime.Instance) *keepAlive {
	if r, ok := of.(replica); ok {
		of = r.Instance
	}
	return of.(*instance).kept
}

// AwaitReceipts waits for that of the connection which was used last, if it was kept.
func AwaitReceipts(of runtime.Instance, limit time.Duration) { keptOf(of).awaitReceipt(limit) }

func (k *keepAlive) awaitReceipt(limit time.Duration) {
	owed := func() bool {
		k.mu.Lock()
		defer k.mu.Unlock()
		if len(k.idle) == 0 {
			return false
		}
		last := &k.idle[len(k.idle)-1]
		if !k.hear(last) {
			last.Close() // so that take finds it unsound too
			return false
		}
		return last.owed != ""
	}
	for began := time.Now(); owed() && time.Since(began) < limit; {
		time.Sleep(time.Millisecond)
	}
}

// JudgeTimeout returns what a replica makes of a request that has run past its timeout.
func JudgeTimeout(of runtime.Instance) error {
	return of.(replica).Instance.(*instance).judge(runtime.ErrTimeout, false, time.Now().Add(time.Minute))
}

// HasReceipt reports whether the next request would find a connection.
func HasReceipt(of runtime.Instance) bool {
	conn, found := keptOf(of).take()
	if found {
		keptOf(of).put(conn)
	}
	return found && !conn.trusted
}

// TimeOut has the timeout of an answer's request fall just as its head is passed on.
func TimeOut(body exchange.Body) { body.(*judgedBody).Body.(*download).dog.Cut(runtime.ErrTimeout) }
