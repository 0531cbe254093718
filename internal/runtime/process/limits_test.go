package process

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/exchange/exchangetest"
)

// A pipeListener serves connections in memory, on which a test's clock can run ahead.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, open := <-l; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

type pipeConn struct{ net.Conn }

func (c pipeConn) CloseWrite() error { return c.Close() }

const testTimeout, testIdle = 10 * time.Second, 5 * time.Minute

type exchanger func(exchange.Request) (*exchangetest.Response, error)

func inBothProtocols(t *testing.T, handler http.HandlerFunc, test func(*testing.T, exchanger)) {
	for name, h2c := range map[string]bool{"http1": false, "h2c": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				listener := make(pipeListener)
				server := &http.Server{Handler: handler, Protocols: new(http.Protocols)}
				server.Protocols.SetHTTP1(true)
				server.Protocols.SetUnencryptedHTTP2(true)
				go server.Serve(listener)
				defer time.Sleep(24 * time.Hour) // for handlers that are asleep
				defer server.Close()
				c := client{h2c: h2c, timeout: testTimeout, idle: testIdle, dial: func(time.Time) (connection, error) {
					own, theirs := net.Pipe()
					listener <- theirs
					return pipeConn{own}, nil
				}}
				test(t, func(r exchange.Request) (*exchangetest.Response, error) {
					got, err := c.exchange(t.Context(), nil, r, terms{deadline: time.Now().Add(testTimeout)})
					return exchangetest.Open(got.Answer, err)
				})
			})
		})
	}
}

// trickle sends a byte a minute, and then ends the body if it is to be whole.
func trickle(uri string, minutes int, whole bool) exchange.Request {
	rest := exchangetest.NewPipe()
	go func() {
		for range minutes {
			time.Sleep(time.Minute)
			io.WriteString(rest.Writer, "x")
		}
		if whole {
			rest.Writer.Close()
		}
	}()
	return exchange.Request{Head: abi.AppendRequest(nil, "POST", uri, "", nil, nil), Body: rest, Length: exchange.UnknownLength}
}

func TestTimeoutRunsFromAnUploadsEndAndTheIdleLimitUntilThen(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		n, _ := io.Copy(io.Discard, r.Body)
		if r.URL.Path == "/never" {
			<-r.Context().Done()
		}
		fmt.Fprint(w, n)
	}
	inBothProtocols(t, handler, func(t *testing.T, send exchanger) {
		if answer, err := send(trickle("/", 20, true)); err != nil || string(answer.Body) != "20" {
			t.Errorf("a steady upload gave %+v, %v", answer, err)
		}
		began := time.Now()
		if _, err := send(trickle("/never", 2, true)); err != runtime.ErrTimeout || time.Since(began) != 2*time.Minute+testTimeout {
			t.Errorf("an upload that was never answered gave %v after %v", err, time.Since(began))
		}
		began = time.Now()
		if _, err := send(trickle("/", 2, false)); err != runtime.ErrIdle || time.Since(began) != 2*time.Minute+testIdle {
			t.Errorf("an upload that stalled gave %v after %v", err, time.Since(began))
		}
	})
}

func TestOnlyTheIdleLimitBoundsAnAnswerAfterItsHead(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		for range 20 {
			io.WriteString(w, "x")
			w.(http.Flusher).Flush()
			time.Sleep(time.Minute)
		}
		<-r.Context().Done()
	}
	inBothProtocols(t, handler, func(t *testing.T, send exchanger) {
		began := time.Now()
		answer, err := send(exchange.Request{Head: abi.AppendRequest(nil, "GET", "/", "", nil, nil)})
		if err != nil {
			t.Fatal(err)
		}
		if got, err := answer.Rest(); len(got) != 20 || err != runtime.ErrIdle || time.Since(began) != 19*time.Minute+testIdle {
			t.Errorf("%q came, and then %v after %v", got, err, time.Since(began))
		}
	})
}

func TestSmallAnswerIsWholeOrAnErrorThoughItComesInParts(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "4")
		io.WriteString(w, "se")
		w.(http.Flusher).Flush()
		time.Sleep(statedPatience / 2)
		if r.URL.Path == "/half" {
			panic(http.ErrAbortHandler)
		}
		io.WriteString(w, "at")
	}
	inBothProtocols(t, handler, func(t *testing.T, send exchanger) {
		answer, err := send(exchange.Request{Head: abi.AppendRequest(nil, "GET", "/", "", nil, nil)})
		if err != nil || !answer.Whole() || string(answer.Body) != "seat" {
			t.Errorf("got %+v, %v", answer, err)
		}
		if _, err := send(exchange.Request{Head: abi.AppendRequest(nil, "GET", "/half", "", nil, nil)}); err == nil {
			t.Error("half an answer was passed on")
		}
	})
}

func TestGRPCHealthCheckMustSayServing(t *testing.T) {
	for _, c := range []struct {
		code, message string
		want          int
	}{{"0", "\x08\x01", 200}, {"0", "\x08\x02", 503}, {"0", "", 503}, {"12", "", 200}, {"14", "", 503}, {"", "\x08\x01", 500}} {
		r := response{status: http.StatusOK, body: append([]byte{0, 0, 0, 0, byte(len(c.message))}, c.message...)}
		r.adoptGRPCStatus(manifest.GRPCHealthCheck, http.Header{"Grpc-Status": {c.code}})
		if r.status != c.want {
			t.Errorf("%+v gave %d", c, r.status)
		}
	}
}

// A body that follows its head cannot be searched for a request beforehand.
func TestUploadIsTheLastRequestOnItsConnection(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, r.Close || r.ProtoMajor == 2)
	}
	inBothProtocols(t, handler, func(t *testing.T, send exchanger) {
		if answer, err := send(trickle("/", 1, true)); err != nil || string(answer.Body) != "true" {
			t.Errorf("got %+v, %v", answer, err)
		}
	})
}
