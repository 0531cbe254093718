package gateway

import (
	"bufio"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/sys/h2frames"
)

const h2FirstWindow = h2frames.FirstWindow

// A write that is not ready is shed after 20 ms, and a busy node can be that late by itself.
func TestAnswerInHTTP2CountsAsStalledOnlyIfItsClientHoldsItUp(t *testing.T) {
	for name, c := range map[string]struct {
		window, bytes int
		ready         bool
	}{
		"room for it":                 {1 << 20, 2, true},
		"the stream has none":         {1, 2, false},
		"the connection has had some": {1 << 20, h2FirstWindow - 1, true},
		"the connection has none":     {1 << 20, h2FirstWindow + 1, false},
	} {
		accounts := make(chan *account, 1)
		f := frameTo(t, serve(t, func(x *Exchange) {
			accounts <- x.account
			x.answer(abi.Response{Status: 200, Body: []byte(strings.Repeat("a", c.bytes))}, testID)
		}), uint32(c.window))
		f.ask("GET", "/", true)
		for got := 0; got < min(c.window, c.bytes, h2FirstWindow); {
			frame, err := f.ReadFrame()
			if err != nil {
				t.Fatal(err)
			}
			if data, ok := frame.(interface{ Data() []byte }); ok {
				got += len(data.Data())
			}
		}
		if ready := (<-accounts).ready(unix.POLLOUT); ready != c.ready {
			t.Errorf("%s: ready is %v", name, ready)
		}
	}
}

func TestAnswerInHTTP2WaitsWhileItsClientReadsOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, others := range []time.Duration{0, 2 * time.Minute, time.Hour} {
			near, _ := net.Pipe()
			began, x := time.Now(), &Exchange{}
			x.account = newBudget(DefaultMemory).open(pipeStream{near}, nil, 0)
			x.conn, x.out, x.h2 = x.account, []byte("answer"), &h2Request{h2Stream: h2Stream{wire: &h2Wire{}}}
			x.h2.wire.unread.readBy = began.Add(others)
			x.in = bufio.NewReader(near)
			err := x.writeInHTTP2(nil, nil)
			if took := time.Since(began); err == nil || took < min(others, longestTurn) || took > others+writeTimeout {
				t.Errorf("behind answers worth %v it waited %v: %v", others, took, err)
			}
		}
	})
}
