package sdk

import (
	"hash/maphash"
	"net/http"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// As a life ends, every call may carry work, unless it has been made before or its loop makes
// it with no request to work on too. A call that then differs each time, as by a time that it
// has, is known by its address.

var callSeed = maphash.MakeSeed()

// A call is described by what it has in common with others of its loop.
type call struct {
	loop                      hostcall.Place
	content, address, service hostcall.Place
	loan                      uint32 // of a database's session
	gets                      bool   // it is a GET or a HEAD
}

func describeCall(service hostcall.Service, payload []byte) call {
	c := call{loop: origin()}
	var address string
	if service == hostcall.ServiceDatabase {
		session, _ := abi.ParseSessionCall(payload)
		c.loan, payload, address = session.Loan, session.Data, statementOf(session.Data)
	} else {
		request, _ := abi.ParseRequest(payload)
		address, c.gets = addressOf(request), request.Method == http.MethodGet || request.Method == http.MethodHead
	}
	c.content, c.address, c.service = within(c.loop, maphash.Bytes(callSeed, payload)), within(c.loop, address), within(c.loop, service)
	return c
}

// noteRoutineCall is for the calls that a life makes before any request. The node takes a
// place from a trial only if it comes in many rounds, so an address only if its calls differ.
func noteRoutineCall(service hostcall.Service, payload []byte) {
	c := describeCall(service, payload)
	goruntime.Pin()
	defer goruntime.Unpin()
	if isRoutine(c.content) {
		noteDetail(c.content)
	} else {
		markRoutine(c.content) // a survey hears of it if it comes again
		noteDetail(c.address)
	}
	if c.gets {
		noteRoutine(reader())
	}
	noteRoutine(c.service)
	noteRoutine(c.loop)
}

// surveyIdleRounds is for a trial clone that has had no request, and whose calls succeed. It shows what
// the loops that call for no request go on to, such as a heartbeat's statement. Jobs are left alone.
func surveyIdleRounds() {
	const rounds, patience = 2, 2 * time.Second
	seen := map[call]int{}
	host.Observe = func(service hostcall.Service, payload []byte) {
		c := describeCall(service, payload)
		c.loan = 0
		goruntime.Pin()
		defer goruntime.Unpin()
		seen[c]++
	}
	e := &ending{deadline: deadlineIn(patience), isLast: true}
	for range rounds {
		e.skipped = map[hostcall.Place]bool{}
		if !e.awaitRound(beginRound(goruntime.Now(), func(t *goruntime.Timer) bool { return isIntervalLoop(t) && isRoutine(loopOf(t)) })) {
			break
		}
	}
	goruntime.Pin()
	defer goruntime.Unpin()
	survey = loopSurvey{}
	for c, times := range seen {
		switch {
		case !isRoutine(c.loop):
		case times > 1 || isRoutine(c.content):
			noteDetail(c.content)
		default:
			noteDetail(c.address)
		}
	}
}

// news counts an ending life's calls that may carry work.
type news struct {
	count   int
	sent    map[hostcall.Place]bool
	callers map[hostcall.Place]bool // the loops that have made any call in the present round
	// A trial never gets as far as a statement. Of a loop that uses a database with no
	// request, a new one counts once it has changed rows. These loans have such a one open.
	queries map[uint32]bool
}

func newNews() *news {
	return &news{sent: map[hostcall.Place]bool{}, callers: map[hostcall.Place]bool{}, queries: map[uint32]bool{}}
}

func (n *news) noteCall(service hostcall.Service, payload []byte) {
	const mostKept = 1 << 14
	c := describeCall(service, payload)
	goruntime.Pin()
	defer goruntime.Unpin()
	if n.callers[c.loop] = true; isRoutine(c.content) || isRoutine(c.address) || n.sent[c.content] {
		return
	}
	if len(n.sent) < mostKept {
		n.sent[c.content] = true
	}
	if service == hostcall.ServiceDatabase && isRoutine(c.service) && len(n.queries) < mostKept {
		n.queries[c.loan] = true
	} else {
		n.count++
	}
}

func (n *news) noteAnswer(service hostcall.Service, payload, answer []byte) {
	if service != hostcall.ServiceDatabase {
		return
	}
	session, _ := abi.ParseSessionCall(payload)
	goruntime.Pin()
	defer goruntime.Unpin()
	if n.queries[session.Loan] && changedRows(answer) {
		delete(n.queries, session.Loan)
		n.count++
	}
}
