package conformance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

const patience = time.Minute

// A visit does something to a shop, and describes all that came of it.
type visit struct {
	name string
	run  func(*shop) []any
	want string // what a normal server gives; if empty, whatever it gives
}

func answerTo(uri, want string) visit {
	return visit{uri[1:], func(s *shop) []any { return []any{s.get(uri)} }, want}
}

func tally(results []string) map[string]int {
	counts := map[string]int{}
	for _, result := range results {
		counts[result]++
	}
	return counts
}

var visits = []visit{
	// This comes first, while the only copy of the function's price is in its snapshot.
	{"old price", func(s *shop) []any {
		s.upstream.price.Store("200")
		time.Sleep(400 * time.Millisecond) // two periods at least
		if s.cluster == nil {
			clustertest.Eventually(s.t, func() error { return differs(s.get("/price"), "200 200") })
		}
		return []any{tally(each(60, func(int) string { return s.get("/price") }))}
	}, "map[200 200:60]"},
	{"reloads while idle", func(s *shop) []any {
		s.get("/")
		s.upstream.take("/price", 0)
		return []any{len(s.upstream.take("/price", 12)) > 0}
	}, "true"},

	{"deadlines", func(s *shop) []any {
		guards := tally(each(12, func(int) string { return s.get("/guard") }))
		return []any{guards, s.get("/retry"), s.get("/compute"), s.get("/client-timeout"), len(s.upstream.take("/charge", 0))}
	}, "map[200 true true true:12] 200 true 200 context deadline exceeded 200 true 0"},
	{"calls overlap", func(s *shop) []any {
		s.upstream.barrier.Add(5)
		return []any{s.get("/overlap"), s.get("/many")}
	}, "200 met met met met met 200 300"},
	{"hang-up", func(s *shop) []any {
		s.upstream.take("/stall", 0)
		ctx, hangUp := context.WithCancel(s.t.Context())
		go s.send(ctx, "GET", "/hang-up", "")
		s.upstream.take("/stall", 1)
		hangUp()
		return []any{s.told(), len(s.upstream.take("/charge", 0)), s.get("/context-after"), s.told()}
	}, "true context canceled 0 200 context canceled"},
	{"answer leaves first", func(s *shop) []any {
		answer := s.get("/send-later")
		s.upstream.gate <- struct{}{}
		return []any{answer, s.told()}
	}, "200 confirmed sent"},
	{"handler outlives its request", func(s *shop) []any {
		answer := s.send(s.t.Context(), "POST", "/outlive", "card of Ann", "Buyer", "Ann")
		each(8, func(int) string { return s.send(s.t.Context(), "POST", "/request", "card of Bob", "Buyer", "Bob") })
		s.upstream.gate <- struct{}{}
		return []any{answer, s.told()}
	}, "503 too slow 0 http: invalid Read on closed Body Ann http: Handler timeout"},

	{"own card", func(s *shop) []any {
		return []any{tally(each(160, func(buyer int) string {
			id := strconv.Itoa(buyer % 16)
			return strings.Replace(s.get("/card?buyer="+id), "card-"+id, "own", 1)
		}))}
	}, "map[200 <nil> own:160]"},
	{"lock after a panic", func(s *shop) []any { return []any{s.get("/lock?then=panic"), s.get("/lock")} }, "broken 200 <nil>"},
	{"expired transaction", func(s *shop) []any { return []any{s.get("/expire"), s.get("/slow-query"), s.notes()} }, "200 true 200 true"},
	{"write beside a transaction", func(s *shop) []any { return []any{s.get("/beside"), s.notes()} }, "200 <nil> <nil> <nil> beside"},
	{"commit after the answer", func(s *shop) []any { return []any{s.get("/commit-later"), s.told(), s.notes()} }, "200 <nil> <nil> committed later"},
	answerTo("/values", ""),
	{"changes of schema and a restart", func(s *shop) []any {
		s.alter("CREATE TABLE sales (id text PRIMARY KEY, price integer, at date)")
		s.sell("a")
		s.alter("ALTER TABLE sales ADD hall text DEFAULT 'arena'")
		s.sell("b")
		s.alter("ALTER TABLE sales ALTER price TYPE numeric, ALTER at TYPE timestamp")
		s.restartDatabase()
		s.sell("c")
		s.alter("INSERT INTO notes SELECT concat_ws(' ', id, price, at, hall) FROM sales")
		return []any{s.notes()}
	}, "a 19 2030-03-04 00:00:00 arena,b 19 2030-03-04 00:00:00 arena,c 19.99 2030-03-04 19:30:00 arena"},

	{"ids", func(s *shop) []any {
		return []any{len(tally(strings.Fields(strings.Join(each(90, func(int) string { return s.get("/ids") }), " "))))}
	}, "181"},
	{"pooled randomness", func(s *shop) []any {
		return []any{len(tally(each(40, func(int) string { return s.get("/token") })))}
	}, "40"},
	answerTo("/zone", "200 1814428800 2027-07-01 10:00:00 +0200 CEST 2027-07-01 17:00:00 +0900 JST <nil>"),

	{"request", func(s *shop) []any {
		return []any{s.get("/request?a=b%2Fc"), s.send(s.t.Context(), "PUT", "/request", "body", "Buyer", "a", "Buyer", "b")}
	}, "200 GET /request?a=b%2Fc 127.0.0.1 <nil> 0 true [] [] 200 PUT /request 127.0.0.1 <nil> 4 false [a b] [4] body"},
	answerTo("/short", "broken"),
	answerTo("/panic", "broken"),
	answerTo("/cut", "broken"),
	answerTo("/late-header", "200 Shop: early; Content-Type: text/html; charset=utf-8; <html>"),
	answerTo("/flush", "200 Content-Type: text/plain; rest"),
	answerTo("/encoded", "200 Content-Encoding: br; <html>"),
	answerTo("/untyped", "200 Shop: two lines; <html>"),
	answerTo("/deadlines?left=1h", "200 <nil> <nil>"),
	answerTo("/deadlines?left=-1s", "broken"),
	{"too much body", func(s *shop) []any { return []any{s.get("/long"), s.told(), s.get("/no-content"), s.told()} }, ""},
	{"head and range", func(s *shop) []any {
		return []any{s.send(s.t.Context(), "HEAD", "/range", ""), s.send(s.t.Context(), "GET", "/range", "", "Range", "bytes=2-4")}
	}, "200 10 206 Content-Range: bytes 2-4/10; 234"},

	answerTo("/outbound?method=POST&path=/redirect&body=again", ""),
	answerTo("/outbound?method=GET&path=/echo&body=GET+/smuggled+HTTP/1.1%0d%0a%0d%0a", ""),
	answerTo("/outbound?method=DELETE&path=/echo&coding=br", ""),
	answerTo("/outbound?method=HEAD&path=/echo", ""),
	answerTo("/outbound?method=GET&path=/gzip", `200 200 OK [] [] "packed" false`),
	answerTo("/outbound?method=GET&path=/gzip&coding=gzip", ""),
	answerTo("/setting?name=timeout", "200 true [] []"),
	answerTo("/setting?name=compression", "200 false [gzip] []"),
	answerTo("/setting?name=proxy", "200 failed"),
	answerTo("/setting?name=dial", "200 failed"),
	answerTo("/setting?name=control", "200 failed"),
	answerTo("/trace", "200 true true true"),

	answerTo("/keep", "200 confirmed"),

	// This stops the shop.
	{"work after the answer", func(s *shop) (results []any) {
		orders := 0
		for _, upheaval := range []func(){func() {}, s.scaleIn, s.release, s.drain} {
			s.order(&orders)
			upheaval()
		}
		s.order(&orders)
		if s.cluster != nil {
			s.stop()
		}
		results = append(results, once(s.upstream.take("/receipt", orders)), once(s.upstream.take("/events", orders)))
		s.stop()
		audit := s.upstream.take("/audit", orders)
		starts := tally(audit)["started"]
		audit = slices.DeleteFunc(audit, func(line string) bool { return line == "started" })
		wantStarts := starts == 1
		if s.cluster != nil { // one for each deploy, or for each replica
			wantStarts = starts == 2 || !s.fn.Cloned() && starts > 2
		}
		return append(results, once(audit), wantStarts)
	}, "70 once 70 once 70 once true"},
	{"buffers that nothing flushes are lost by a stop", func(s *shop) []any { return []any{len(s.upstream.take("/kept", 0))} }, "0"},
}

func differs(got, want string) error {
	if got != want {
		return errors.New("got " + got)
	}
	return nil
}

func once(lines []string) string {
	if len(tally(lines)) != len(lines) {
		return fmt.Sprint("repeats in ", lines)
	}
	return fmt.Sprint(len(lines), " once")
}

// order ends with a request that retires nothing, so that an instance has work left. It fails unless all are
// confirmed, so that an order which was never taken does not pass for lost work.
func (s *shop) order(count *int) {
	buy := func(buyer int) string { return s.get(fmt.Sprint("/order?buyer=", *count+buyer)) }
	results := each(13, buy)
	s.requests.Store(0)
	results = append(results, buy(13))
	for buyer, answer := range results {
		if answer != "200 confirmed" {
			s.t.Fatalf("order %d was answered with %s", *count+buyer, answer)
		}
	}
	*count += len(results)
}

func (s *shop) alter(text string) {
	_, err := s.db.Exec(s.t.Context(), text)
	must(s.t, err)
}

// sell retires no instance, so that one meets the change. It tries again, since a restart breaks connections.
func (s *shop) sell(id string) {
	clustertest.Eventually(s.t, func() error {
		s.requests.Store(0)
		return differs(s.get("/sell?id="+id), "200 <nil>")
	})
}

// restartDatabase crashes one session, upon which PostgreSQL ends all and starts afresh.
func (s *shop) restartDatabase() {
	conn, err := s.db.Acquire(s.t.Context())
	must(s.t, err)
	var checkpointer int
	const find = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer' AND pid <> $1"
	must(s.t, conn.QueryRow(s.t.Context(), find, 0).Scan(&checkpointer))
	must(s.t, syscall.Kill(int(conn.Conn().PgConn().PID()), syscall.SIGQUIT))
	conn.Release()
	clustertest.Eventually(s.t, func() error { return s.db.QueryRow(s.t.Context(), find, checkpointer).Scan(new(int)) })
	s.db.Reset()
	time.Sleep(time.Second) // after which both pgx and the node check an idle connection, so that no later visit meets a broken one
}

func (s *shop) scaleIn() {
	if s.cluster != nil {
		_, err := s.cluster.Client().Scale(s.t.Context(), &apiv1.ScaleRequest{Function: s.fn.Name, Instances: 0})
		must(s.t, err)
	}
}

func (s *shop) release() {
	if s.cluster != nil {
		clustertest.Deploy(s.t, s.cluster, s.fn, s.module)
	}
}

// drain empties the node that has the buyers.
func (s *shop) drain() {
	if s.cluster != nil {
		name := s.cluster.Nodes[0].Name
		must(s.t, s.cluster.Client().Drain(s.t.Context(), name, patience))
		must(s.t, s.cluster.Client().Resume(s.t.Context(), name))
	}
}

func TestFunctionDoesWhatTheServerDoes(t *testing.T) {
	for name, cloned := range map[string]bool{"clones": true, "replicas": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			compare(t, startServer(t), startFunction(t, cloned))
		})
	}
}

func compare(t *testing.T, server, function *shop) {
	for _, v := range visits {
		t.Run(v.name, func(t *testing.T) {
			describe := func(s *shop) string {
				s.t, s.upstream.t = t, t
				return strings.TrimSpace(fmt.Sprintln(v.run(s)...))
			}
			want := describe(server)
			if v.want != "" && want != v.want || v.want == "" && !strings.HasPrefix(want, "200 ") {
				t.Fatalf("the normal server gave\n%s\nwant\n%s", want, v.want)
			}
			if got := describe(function); got != want {
				t.Errorf("the function gave\n%s\nand the normal server\n%s", got, want)
			}
		})
	}
	t.Run("new instances", func(t *testing.T) {
		count := 0
		function.instances.Range(func(any, any) bool { count++; return true })
		if t.Logf("the function had %d instances", count); count < 50 {
			t.Error("too few requests met a new instance")
		}
	})
}
