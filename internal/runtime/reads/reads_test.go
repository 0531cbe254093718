package reads

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// A script is one connection. The server's pieces begin with > and the host's with <. A lone ! is the host hanging up.
type script []string

func (s script) then(more ...string) script { return append(s[:len(s):len(s)], more...) }

// play gives the host's pieces in parts of at most that size.
func (s script) play(size int) *Record {
	_, r := WithRecord(context.Background())
	c := r.Follow("host:1")
	for _, piece := range s {
		c.Accepted()
		switch data := []byte(piece[1:]); piece[0] {
		case '>':
			c.Sent(data)
		case '!':
			c.HangUp()
		default:
			for ; len(data) > 0; data = data[min(size, len(data)):] {
				c.Received(data[:min(size, len(data))])
			}
		}
	}
	return r
}

func answer(status int) string {
	return fmt.Sprintf("<HTTP/1.1 %d X\r\nContent-Length: 2\r\n\r\nok", status)
}

func statement(code string) string {
	done, _ := (&pgproto3.CommandComplete{CommandTag: []byte("SELECT 1")}).Encode(nil)
	if code != "" {
		done, _ = (&pgproto3.ErrorResponse{Severity: "ERROR", Code: code, Message: strings.Repeat("why ", 99)}).Encode(nil)
	}
	return "<" + string(done) + "Z\x00\x00\x00\x05I"
}

func sealed(size int) string {
	return string([]byte{tlsData, 3, 3, byte(size >> 8), byte(size)}) + strings.Repeat("x", size)
}

func TestStartIsJudgedAgainstTheOneBefore(t *testing.T) {
	get := script{">GET / HTTP/1.1\r\n\r\n"}
	got := get.then(answer(200))
	login := script{">" + postgresTLSRequest, "<N", ">\x00\x00\x00\x0a\x00\x03\x00\x00\x00\x00", "<Z\x00\x00\x00\x05I", ">Q..."}
	selected := login.then(statement(""), ">"+postgresTerminate, "!")
	tls := script{">\x16\x03\x01\x00\x01h", "<" + sealed(5000), ">\x14\x03\x03\x00\x01\x01" + sealed(50), ">" + sealed(200)}
	for name, c := range map[string]struct {
		before, now script
		want        string
	}{
		"the same":            {got, got, ""},
		"a refusal":           {got, nil, "could not be reached"},
		"503":                 {got, get.then(answer(503)), "status 503"},
		"503 both times":      {get.then(answer(503)), get.then(answer(503)), "status 503"},
		"a second call's 403": {got, got.then(get[0], answer(403)), "status 403"},
		"a usual 404":         {got.then(get[0], answer(404)), got.then(get[0], answer(404)), ""},
		"only the usual 401":  {get.then(answer(401), get[0], answer(200)), get.then(answer(401)), "status 401"},
		"made already":        {get.then(answer(201)), get.then(answer(409)), ""},
		"a hang-up":           {got, get.then("!"), "cut off"},
		"silence":             {got, get, "no whole answer"},
		"half a body":         {got, get.then("<HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n", "!"), "cut off"},
		"a body to the end":   {got, get.then("<HTTP/1.0 200 OK\r\n\r\nok", "!"), ""},
		"HEAD":                {got, script{">HEAD / HTTP/1.1\r\n\r\n", "<HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n"}.then(got...), ""},
		"an interim answer":   {got, get.then("<HTTP/1.1 100 Continue\r\n\r\n", answer(500)), "status 500"},
		"an upgrade":          {got, get.then("<HTTP/1.1 101 X\r\n\r\n", "<frames", "!"), ""},
		"a statement":         {selected, selected, ""},
		"a timeout":           {selected, login.then(statement("57014")), "SQLSTATE 57014"},
		"a missing table":     {selected, login.then(statement(""), ">Q...", statement("42P01")), "SQLSTATE 42P01"},
		"a table that exists": {selected, login.then(statement("42P07")), ""},
		"a lost statement":    {selected, login.then("!"), "cut off"},
		"TLS, a little less":  {tls.then("<" + sealed(900)), tls.then("<"+sealed(800), ">"+sealed(19), "!"), ""},
		"TLS, far less":       {tls.then("<" + sealed(900)), tls.then("<" + sealed(200)), "cannot be read"},
		"TLS, half sold":      {tls.then("<" + sealed(12000)), tls.then("<" + sealed(6000)), ""},
		"TLS, an error page":  {tls.then("<" + sealed(60000)), tls.then("<" + sealed(5000)), "cannot be read"},
		"TLS, a hang-up":      {tls.then("<" + sealed(900)), tls.then("!"), "cut off"},
	} {
		for _, size := range []int{1, 1 << 20} {
			fn := manifest.NewCloned("shop")
			fn.Start.Reads = c.before.play(size).Accepted(nil)
			if said := c.now.play(size).WorseThan(fn); !strings.Contains(said, c.want) || c.want == "" && said != "" {
				t.Errorf("%s, in pieces of %d: the verdict is %q, and not %q", name, size, said, c.want)
			}
		}
	}
}

func TestErrorFromRedisIsSeen(t *testing.T) {
	get, fn := script{">*2\r\n$3\r\nGET\r\n$1\r\nk\r\n"}, manifest.NewCloned("shop")
	fn.Start.Reads = get.then("<$2\r\nok\r\n").play(99).Accepted(nil)
	if said := get.then("<-LOADING Redis is loading\r\n").play(99).WorseThan(fn); !strings.Contains(said, "LOADING") {
		t.Errorf("the verdict is %q", said)
	}
}

func TestReplicasMayDoWithoutAHostThatTheirDeployLacked(t *testing.T) {
	fn := manifest.New("shop")
	if script(nil).play(1).WorseThan(fn) == "" {
		t.Error("a new outage passes")
	}
	fn.Start.Reads = script(nil).play(1).Accepted(nil)
	if said := script(nil).play(1).WorseThan(fn); said != "" {
		t.Error(said)
	}
}

func TestOutageIsSeenBeyondTheBoundOnHostsButNotAfterTheStart(t *testing.T) {
	_, r := WithRecord(t.Context())
	for i := range 10 * mostHosts {
		r.Note(fmt.Sprint(i), Answered)
	}
	r.Note("last", Cut)
	r.Seal()
	r.Note("0", Unreached)
	if said := r.Outages(); strings.Count(said, "failed") != 1 || len(r.Accepted(nil)) > mostHosts+1 {
		t.Errorf("%d hosts are kept, and the outages are %q", len(r.Accepted(nil)), said)
	}
}

func TestRevisionWithNoRecordFailsOnlyForAnOutage(t *testing.T) {
	for status, fails := range map[int]bool{404: false, 503: true} {
		if said := (script{">GET / HTTP/1.1\r\n\r\n", answer(status)}).play(99).WorseThan(manifest.NewCloned("shop")); fails != (said != "") {
			t.Errorf("after %d the verdict is %q", status, said)
		}
	}
}

func TestErrorUnderTLSFailsTheStartOfAServerThatIgnoresItsStatus(t *testing.T) {
	bug, fn := testenv.KnownBug(t, "K2"), manifest.NewCloned("shop")
	if fn.Start.Reads = underTLS(len(answer(200))).Accepted(nil); !fn.Start.Reads["host:1"].Answered {
		t.Fatal("the first answer was not recorded")
	}
	exitsWithoutItsHost := func(ctx context.Context) error {
		From(ctx).Follow("host:1").End()
		return errors.New("it has ended")
	}
	for name, size := range map[string]int{"as long as": len(answer(503)), "longer than": 500} {
		now := underTLS(size)
		if doubts := now.Doubts(fn); now.WorseThan(fn) == "" && (len(doubts) == 0 || now.TryWithout(t.Context(), doubts, exitsWithoutItsHost)) {
			bug.Errorf("with an error %s the data, the start would be published", name)
		}
	}
}

func TestReplicasWithNoRecordMayDoWithoutAHostThatTheyNeverReached(t *testing.T) {
	refused := func() *Record {
		_, r := WithRecord(t.Context())
		r.Follow("host:1").End()
		return r
	}
	got, connecting := script{">GET / HTTP/1.1\r\n\r\n", answer(200)}, script(nil)
	for name, c := range map[string]struct {
		starts   []*Record
		replaced []string
		may      bool
	}{
		"all were refused":         {starts: []*Record{refused(), refused()}, may: true},
		"none has started":         {},
		"one was answered":         {starts: []*Record{refused(), got.play(99), refused()}},
		"one was still connecting": {starts: []*Record{connecting.play(99), refused()}},
		"they had a newer secret":  {starts: []*Record{refused()}, replaced: []string{"url"}},
	} {
		var history History
		fn := manifest.New("shop")
		fn.Holds = &manifest.HeldSecrets{Replaced: c.replaced}
		for _, start := range c.starts {
			history.Add(fn, start)
		}
		fn.Start.Reads = history.Of("shop")
		if said := refused().WorseThan(fn); (said == "") != c.may {
			t.Errorf("%s: the verdict is %q", name, said)
		}
	}
}

func TestAStartMissesAHostWhoseLastCallMetAnUnusualOutage(t *testing.T) {
	var revision manifest.Function
	for _, c := range []struct {
		atDeploy, now []int
		missed        bool
	}{
		{[]int{200}, []int{503}, true},
		{[]int{200}, []int{200, 503}, true},
		{[]int{200}, []int{503, 200}, false},
		{[]int{200, 503}, []int{200, 503}, false},
		{[]int{503}, []int{503}, false},
	} {
		record := func(statuses []int) *Record {
			_, r := WithRecord(t.Context())
			for _, status := range statuses {
				r.Note("host:1", OfStatus(status))
			}
			return r
		}
		revision.Start.Reads = record(c.atDeploy).Accepted(nil)
		if said := record(c.now).Missed(revision); (said != "") != c.missed {
			t.Errorf("after %v, a start with %v has missed %q", c.atDeploy, c.now, said)
		}
	}
}
