package trial

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/check"
)

// streamLines are in each stream, a few milliseconds apart.
const streamLines = 100

// Listeners are clients that each read one stream after another.
type Listeners struct {
	// Whole and Aborted count the streams that have ended so.
	Whole, Aborted atomic.Int64
	// Stop returns once the checker has them all.
	Stop func()
}

// Listen starts so many clients at each node. The function must answer /roll-call?name=S&n=N with the lines "S 0" to "S N-1".
func (tr *Trial) Listen(function string, each int) *Listeners {
	var clients sync.WaitGroup
	var stopped atomic.Bool
	l := &Listeners{Stop: func() {
		stopped.Store(true)
		clients.Wait()
	}}
	tr.t.Cleanup(l.Stop)
	for _, node := range slices.Repeat(tr.Nodes, each) {
		clients.Go(func() {
			for !stopped.Load() {
				a := listen(function, node)
				tr.checker.Attempt(a)
				switch {
				case a.Aborted:
					l.Aborted.Add(1)
				case a.Status == http.StatusOK:
					l.Whole.Add(1)
				default:
					time.Sleep(50 * time.Millisecond)
				}
			}
		})
	}
	return l
}

func listen(function string, node *local.Node) check.Attempt {
	name := rand.Text()
	a, _, body := Ask(function, node, fmt.Sprintf("/roll-call?name=%s&n=%d", name, streamLines), "")
	if a.Instance == "" {
		return a
	}
	var want []byte
	for i := range streamLines {
		want = fmt.Appendln(want, name, i)
	}
	a.Unfinished = len(body) < len(want)
	if !bytes.HasPrefix(want, body) {
		a.Wrong = fmt.Sprintf("the stream of %s was %.200q", name, body)
	}
	return a
}

// Record gives the checker an attempt from Ask.
func (tr *Trial) Record(a check.Attempt) { tr.checker.Attempt(a) }

// Ask makes one GET on a connection of its own. Each of the header's lines must end in CRLF.
func Ask(function string, node *local.Node, uri, header string) (a check.Attempt, _ http.Header, body []byte) {
	a = check.Attempt{Function: function, Node: node.Name, Sent: time.Now(), Outcome: check.NotSent}
	defer func() { a.Ended = time.Now() }()
	conn, err := net.Dial("tcp", node.GatewayAddr)
	if err != nil {
		return a, nil, nil
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(2 * time.Minute)) // fails only on a closed connection
	fmt.Fprintf(conn, "GET /function/%s%s HTTP/1.1\r\nHost: shop\r\n%s\r\n", function, uri, header)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil {
		body, err = io.ReadAll(response.Body)
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		a.Outcome = check.Silent
		return a, nil, nil
	case response == nil:
		a.Outcome = check.Broken
		return a, nil, nil
	}
	field := response.Header.Get
	a.Outcome, a.Status, a.RetryAfter, a.Aborted = check.Answered, response.StatusCode, field("Retry-After") != "", err != nil
	a.RequestID, a.Instance, a.Snapshot = field("Forktree-Request-Id"), field("Forktree-Instance"), field("Forktree-Snapshot")
	if a.Instance == "" {
		a.Code, a.MayHaveRun = readProblem(body)
	}
	return a, response.Header, body
}

func readProblem(body []byte) (code string, mayHaveRun bool) {
	var problem struct {
		Code       string `json:"code"`
		MayHaveRun bool   `json:"may_have_run"`
	}
	_ = json.Unmarshal(body, &problem) // the checker objects to an empty code
	return problem.Code, problem.MayHaveRun
}
