package process_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testenv"
)

// inParallel runs each case as a subtest, all at once.
func inParallel(t *testing.T, cases map[string]func(t *testing.T)) {
	t.Parallel()
	for name, test := range cases {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t) })
	}
}

func TestClonesDoNotShareTheOwnerOfALock(t *testing.T) {
	const locks = `import uuid
def renew(*_):
    global owner
    owner = str(uuid.uuid4())
renew(); route("/hook", renew)
route("/", lambda _: fetch("/lock", f"owner={owner}:{threading.get_ident()}") and None)
`
	inParallel(t, map[string]func(*testing.T){
		"one from start-up": func(t *testing.T) {
			expectRefusal(t, "repeating_ids: [owner]", newProvider(t, inTheClear, nil), locks)
		},
		"one from the hook": func(t *testing.T) {
			s := mustDeployShop(t, newProvider(t, inTheClear, nil), locks, withHook)
			if owner := python("answer = owner"); ask(t, s.clone(s.whole()), owner) == ask(t, s.clone(s.whole()), owner) {
				t.Error("two clones have one owner")
			}
		},
		"a digest that every replica has": func(t *testing.T) {
			mustDeployShop(t, newProvider(t, inTheClear, nil), locks+`import hashlib; owner = hashlib.sha1(b"script").hexdigest()`)
		},
	})
}

// oneJob takes a job as the server starts, and does nothing about SIGTERM.
const oneJob = `job = fetch("/take", "one")
def later(work): timer = threading.Timer(600, work); timer.daemon = True; timer.start()
`

func TestJobThatTheParentTookIsDoneOnce(t *testing.T) {
	inParallel(t, map[string]func(*testing.T){
		"from start-up on": func(t *testing.T) {
			queue, taken := newQueue(t)
			expectRefusal(t, "left over from the parent", queue, consumer+"consume()")
			expectEachJobDoneOnce(t, queue, taken)
		},
		"one that begins with a read": func(t *testing.T) {
			queue, taken := newQueue(t)
			reads := strings.Replace(consumer, `fetch("/refund/"`, `fetch("/order/" + job); fetch("/refund/"`, 1)
			expectRefusal(t, "left over from the parent", queue, reads+"consume()")
			expectEachJobDoneOnce(t, queue, taken)
		},
		"one that begins with a read, and ignores SIGTERM": func(t *testing.T) {
			queue, _ := newQueue(t)
			expectRefusal(t, "left over from the parent", queue, oneJob+`later(lambda: fetch("/order/" + job))`)
		},
		"a read that every replica makes": func(t *testing.T) {
			mustDeployShop(t, newProvider(t, inTheClear, nil), `since = time.time_ns(); every(3600, lambda: fetch(f"/shows/7/changes?since={since}"))`)
		},
		"once the warm-up is over": func(t *testing.T) {
			queue, taken := newQueue(t)
			s := mustDeployShop(t, queue, consumer+`
worker, taking = None, threading.Lock()
def look():
    with taking:
        if not (worker or ending.is_set() or os.path.exists(os.environ["FORKTREE_WARMUP"])): consume()
every(0.2, look); at_the_end(lambda: (taking.acquire(), ending.set(), worker and worker.join()))`)
			for range 3 {
				in := s.clone(s.whole())
				expect(t, in, "look()", "")
				stopAndWait(in)
			}
			expectEachJobDoneOnce(t, queue, taken)
		},
		"under TLS": func(t *testing.T) {
			expectRefusal(t, "repeating_jobs: [", newProvider(t, underTLS, nil), `every(3600, lambda: fetch("/refund/7", "now"))`)
		},
		"a heartbeat under TLS, excused": func(t *testing.T) {
			mustDeployShop(t, newProvider(t, underTLS, nil), `every(3600, lambda: fetch("/beat", "now"))`, func(fn *manifest.Function) { fn.RepeatingJobs = fn.AllowHosts })
		},
	})
}

func TestWhatTheWarmUpCountedIsNotReportedByClones(t *testing.T) {
	const counter = `views = []
def flush(*_):
    if views: fetch("/views", str(len(views))); views.clear()
route("/", views.append); route("/flush", flush); every(3600, flush); at_the_end(flush)
`
	inParallel(t, map[string]func(*testing.T){
		"left in the snapshot": func(t *testing.T) {
			expectRefusal(t, "left over from the parent", newProvider(t, inTheClear, nil), counter)
		},
		"flushed before the checkpoint": func(t *testing.T) {
			totals := newProvider(t, inTheClear, nil)
			s := mustDeployShop(t, totals, counter, func(fn *manifest.Function) { fn.BeforeCheckpoint = "/flush" })
			before := totals.heard("/views ")
			if stopAndWait(s.clone(s.whole())); !slices.Equal(totals.heard("/views "), before) {
				t.Errorf("the reports were %v, and are %v", before, totals.heard("/views "))
			}
		},
		"a sample with effects": func(t *testing.T) {
			orders := newProvider(t, inTheClear, nil)
			mustDeployShop(t, orders, `compiled = mmap.mmap(-1, PAGE, flags=mmap.MAP_PRIVATE, prot=7); compiled[0] = 1
route("/", lambda _: fetch("/order", "one") and None)`)
			if sent := len(orders.heard("/order")); sent > 50 {
				t.Errorf("the deploy made %d orders", sent)
			}
		},
	})
}

func TestJobForATimeOfDayIsNotRunByEachClone(t *testing.T) {
	const daily = `due = time.time() + 86400
def look():
    global due
    if time.time() >= due: due = time.time() + 86400; fetch("/mail")
def schedule(*_):
    global due
    due = time.time() + 86400; every(1, look)
`
	inParallel(t, map[string]func(*testing.T){
		"its host is not listed": func(t *testing.T) {
			expectRefusal(t, "background_hosts: [", newProvider(t, inTheClear, nil), daily+"schedule()", func(fn *manifest.Function) { fn.BackgroundHosts = nil })
		},
		"it is": func(t *testing.T) {
			expectRefusal(t, "a job for a time of day", newProvider(t, inTheClear, nil), daily+"schedule()")
		},
		"under a supervisor that goes by a file's time": func(t *testing.T) {
			mustDeployShop(t, newProvider(t, inTheClear, nil), `beat = open("/tmp/beat", "w")
every(0.5, lambda: (os.fchmod(beat.fileno(), 0o600), time.time() - os.fstat(beat.fileno()).st_ctime > 30 and fetch("/restart", "now")))`)
		},
		"a reload that start-up made too": func(t *testing.T) {
			mustDeployShop(t, newProvider(t, inTheClear, nil), daily+`fetch("/mail"); schedule()`)
		},
		"scheduled by the hook": func(t *testing.T) {
			mailer := newProvider(t, inTheClear, nil)
			s := mustDeployShop(t, mailer, daily+`due = 0; route("/hook", schedule)`, withHook)
			expect(t, s.clone(s.whole()), "look(); answer = round((due - time.time()) / 3600)", "24")
			if mails := len(mailer.heard("/mail")); mails > 0 {
				t.Errorf("%d mails were sent", mails)
			}
		},
	})
}

func TestJobThatBeginsWithAQueryIsRefused(t *testing.T) {
	const refund = oneJob + `later(lambda: (fetch("/order?id=" + job), fetch("/refund/" + job, "now")))`
	inParallel(t, map[string]func(*testing.T){
		"from start-up on": func(t *testing.T) {
			queue, _ := newQueue(t)
			if expectRefusal(t, "left over from the parent", queue, refund); len(queue.heard("/refund/")) > 0 {
				t.Errorf("trial clones refunded %v", queue.heard("/refund/"))
			}
		},
		"in SQL": func(t *testing.T) {
			listener, host, port := upstream(t)
			listener.SetDeadline(time.Time{})
			go func() {
				for job := 1; ; job++ {
					conn, err := listener.Accept()
					if err != nil {
						return
					}
					defer conn.Close()
					conn.Read(make([]byte, 999))
					fmt.Fprintf(conn, "D\x00\x00\x00\x0d\x00\x01\x00\x00\x00\x03%03dC\x00\x00\x00\x04", job)
				}
			}()
			expectRefusal(t, "left over from the parent", &provider{host: host}, fmt.Sprintf(`
def sql(text):
    with socket.create_connection(("localhost", %d)) as conn:
        conn.sendall(b"Q" + (len(text) + 5).to_bytes(4, "big") + text + b"\0")
        return conn.recv(99)[11:14]
job = sql(b"select id from jobs for update skip locked")
every(600, lambda: sql(b"select total from orders where id = " + job))`, port))
		},
		"taken in the hook": func(t *testing.T) {
			queue, taken := newQueue(t)
			reads := strings.Replace(consumer, `fetch("/refund/"`, `fetch("/order?id=" + job); fetch("/refund/"`, 1)
			s := mustDeployShop(t, queue, reads+`route("/hook", consume)`, withHook)
			for range 2 {
				stopAndWait(s.clone(s.whole()))
			}
			expectEachJobDoneOnce(t, queue, taken)
		},
		"a reload with a login's token, a cursor and the time": func(t *testing.T) {
			var calls atomic.Int64
			feed := newProvider(t, inTheClear, func(w http.ResponseWriter, _ *http.Request) {
				fmt.Fprint(w, 1000+calls.Add(1), " ", time.Now().Unix(), " ", time.Now().UTC().Format(time.RFC3339))
			})
			mustDeployShop(t, feed, `token, unix, date = fetch("/login", "shop").split(); cursor = fetch("/shows").split()[0]
every(3600, lambda: fetch(f"/changes?access_token={token}&after={cursor}&since={unix}&from={date}"))`)
		},
		"a reload of what every replica is given": func(t *testing.T) {
			registry := newProvider(t, inTheClear, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, 7) })
			mustDeployShop(t, registry, `venue = fetch("/register", "shop"); every(3600, lambda: fetch("/shows?venue=" + venue))`)
		},
	})
}

func TestJobThatAReadTookIsToldByItsWrite(t *testing.T) {
	deploy := func(t *testing.T, work string) error {
		var taken atomic.Int64
		queue := newProvider(t, inTheClear, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, taken.Add(1)) })
		_, _, err := deployShop(t, queue, strings.Replace(oneJob, `, "one"`, "", 1)+"later(lambda: "+work+")", func(fn *manifest.Function) { fn.StaleHosts = fn.AllowHosts })
		return err
	}
	inParallel(t, map[string]func(*testing.T){
		"a refund": func(t *testing.T) {
			if err := deploy(t, `(fetch("/order?id=" + job), fetch("/refund/" + job, "now"))`); !strings.Contains(fmt.Sprint(err), "left over from the parent") {
				t.Errorf("got %v", err)
			}
		},
		"a reload with a cursor, and a heartbeat": func(t *testing.T) {
			if err := deploy(t, `(fetch("/changes?after=" + job), fetch("/beat", "alive"))`); err != nil {
				t.Error(err)
			}
		},
	})
}

func TestJobThatLooksLikeAReloadIsRefused(t *testing.T) {
	deploy := func(start func(*httptest.Server), code string) func(*testing.T) {
		return func(t *testing.T) {
			bug := testenv.KnownBug(t, "J140")
			var taken atomic.Int64
			queue := newProvider(t, start, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, taken.Add(1)) })
			code += `later(lambda: fetch("/order?id=" + job).isdigit() and fetch("/refund/" + job, "now"))`
			if _, _, err := deployShop(t, queue, code, func(fn *manifest.Function) { fn.StaleHosts = fn.AllowHosts }); err == nil {
				bug.Errorf("the deploy passed, and every clone that is ten minutes old sends the parent's refund")
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"under TLS":       deploy(underTLS, oneJob),
		"taken by a read": deploy(inTheClear, strings.Replace(oneJob, `, "one"`, "", 1)),
	})
}

// nightly sleeps until a time of day that is so far away, and which is the same for every start.
func nightly(away time.Duration) string {
	return fmt.Sprintf(`def job(): fetch("/mail", "all")
def schedule(*_):
    def loop():
        while True: time.sleep((%d - time.time()) %% 86400); job()
    threading.Thread(target=loop, daemon=True).start()
`, time.Now().Add(away).Unix())
}

func TestSleepUntilMidnightIsRefused(t *testing.T) {
	inParallel(t, map[string]func(*testing.T){
		"from start-up on": func(t *testing.T) {
			expectRefusal(t, "as a daily job does", newProvider(t, inTheClear, nil), nightly(2*time.Hour)+"schedule()")
		},
		"one that begins with a read": func(t *testing.T) {
			expectRefusal(t, "as a daily job does", newProvider(t, inTheClear, nil), nightly(2*time.Hour)+`job = lambda: fetch("/mail", fetch("/subscribers")); schedule()`)
		},
		"a day after each start": func(t *testing.T) {
			expectRefusal(t, "as a daily job does", newProvider(t, inTheClear, nil), `every(86400, lambda: fetch("/mail", "all"))`)
		},
		"a clean-up and a token's renewal every few hours": func(t *testing.T) {
			mustDeployShop(t, newProvider(t, inTheClear, nil), `every(6 * 3600, lambda: fetch("/purge", "old"))
fetch("/login", "shop"); every(2 * 3600, lambda: fetch("/refresh", "shop"))`)
		},
		"scheduled by the hook": func(t *testing.T) {
			mailer := newProvider(t, inTheClear, nil)
			s := mustDeployShop(t, mailer, nightly(2*time.Hour)+`route("/hook", schedule)`, withHook)
			if stopAndWait(s.clone(s.whole())); len(mailer.heard("/mail")) > 0 {
				t.Error("a mail was sent")
			}
		},
		"an hourly heartbeat, a daily login and a daily reload": func(t *testing.T) {
			mustDeployShop(t, newProvider(t, inTheClear, nil), `login = lambda: fetch("/token", "shop"); login(); every(86400, login)
every(3600, lambda: fetch("/beat", "now")); every(86400, lambda: fetch("/rates"))`)
		},
	})
}

func TestSleepUntilAMidnightThatIsNearIsRefused(t *testing.T) {
	testenv.Need(t, runtime.GOARCH == "amd64", "x86-64")
	deploys := func(code string) func(*testing.T) {
		return func(t *testing.T) { mustDeployShop(t, newProvider(t, inTheClear, nil), code) }
	}
	inParallel(t, map[string]func(*testing.T){
		"in half an hour": func(t *testing.T) {
			expectRefusal(t, "as a daily job does", newProvider(t, inTheClear, nil), nightly(30*time.Minute)+"schedule()")
		},
		"one that begins with a read": func(t *testing.T) {
			expectRefusal(t, "as a daily job does", newProvider(t, inTheClear, nil), nightly(30*time.Minute)+`job = lambda: fetch("/mail", fetch("/subscribers")); schedule()`)
		},
		"but not a clean-up at the top of each hour": func(t *testing.T) {
			deploys(strings.Replace(nightly(30*time.Minute), "86400", "3600", 1) + "schedule()")(t)
		},
		"nor a report half an hour after each start, and then daily": deploys(`def loop():
    time.sleep(1800)
    while True: fetch("/usage", "all"); time.sleep(86400)
threading.Thread(target=loop, daemon=True).start()`),
	})
}

// logsIn has a job first log in as start-up did, and need the real answer.
const logsIn = `login = lambda: fetch("/token", "shop").split("token=")[1]; login(); job = lambda: fetch("/mail", login())
`

func newLoginProvider(t *testing.T, start func(*httptest.Server)) *provider {
	return newProvider(t, start, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "token=open") })
}

func TestDailyJobThatLogsInAsStartUpDidIsRefused(t *testing.T) {
	inParallel(t, map[string]func(*testing.T){
		"at a time of day": func(t *testing.T) {
			expectRefusal(t, "as a daily job does", newLoginProvider(t, inTheClear), nightly(2*time.Hour)+logsIn+"schedule()")
		},
		"but not a frequent one that reports its failures": func(t *testing.T) {
			mustDeployShop(t, newLoginProvider(t, inTheClear), logsIn+`def work():
    try: job()
    except OSError: fetch("/errors", "failed")
every(300, work)`)
		},
		"nor a day after each start": func(t *testing.T) {
			mailer := newLoginProvider(t, inTheClear)
			if mustDeployShop(t, mailer, logsIn+"every(86400, job)"); len(mailer.heard("/mail")) > 0 {
				t.Error("a trial clone's call reached its host")
			}
		},
	})
}

func TestDailyJobThatTLSHidesIsRefused(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J142")
	if _, _, err := deployShop(t, newLoginProvider(t, underTLS), nightly(2*time.Hour)+logsIn+"schedule()", func(fn *manifest.Function) { fn.StaleHosts = fn.AllowHosts }); err == nil {
		bug.Errorf("the deploy passed, and every clone that is two hours old sends the mail")
	}
}

const dailyGo = `package main

import (
	"net/http"
	"os"
	"time"
)

func main() {
	schedule := func() {
		due := time.Now().Unix() + 86400
		for now := range time.Tick(time.Second) {
			if now.Unix() >= due {
				due = now.Unix() + 86400
				http.Post(os.Getenv("PROVIDER")+"/mail", "", nil)
			}
		}
	}
	if os.Getenv("HOOKED") == "" {
		go schedule()
	}
	http.HandleFunc("/hook", func(http.ResponseWriter, *http.Request) { go schedule() })
	http.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte(time.Now().UTC().Format(time.RFC3339))) })
	http.ListenAndServe("127.0.0.1:8080", nil)
}`

func TestGoServersOwnDailyLoopIsRefused(t *testing.T) {
	testenv.Need(t, runtime.GOARCH == "amd64", "x86-64")
	deploy := func(t *testing.T, build string, change func(*manifest.Function)) (*subject, error) {
		mailer := newProvider(t, inTheClear, nil)
		t.Cleanup(func() {
			if len(mailer.heard("/mail")) > 0 {
				t.Error("a mail was sent")
			}
		})
		return deploySource(t, "main.go", dailyGo, build+" -o server main.go", []string{"./server"}, func(fn *manifest.Function) {
			fn.Env["PROVIDER"], fn.AllowHosts = mailer.url, []string{mailer.host}
			change(fn)
		})
	}
	refused := func(want, build string, change func(*manifest.Function)) func(*testing.T) {
		return func(t *testing.T) {
			if _, err := deploy(t, build, change); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("got %v, want the refusal %q", err, want)
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"its host is not listed": refused("background_hosts: [", "CGO_ENABLED=0 go build", func(*manifest.Function) {}),
		"it is":                  refused("a job for a time of day", "go build -ldflags=-s", func(fn *manifest.Function) { fn.BackgroundHosts = fn.AllowHosts }),
		"scheduled by the hook": func(t *testing.T) {
			s, err := deploy(t, "CGO_ENABLED=0 go build", func(fn *manifest.Function) { withHook(fn); fn.Env["HOOKED"] = "yes" })
			if err != nil {
				t.Fatal(err)
			}
			if now := must(time.Parse(time.RFC3339, ask(t, s.clone(s.whole()), request("GET", "/", "")))); time.Until(now).Abs() > time.Hour {
				t.Errorf("a real clone has the date %v", now)
			}
		},
	})
}

func TestDailyJobThatReadsFromRedisAsStartUpDidIsRefused(t *testing.T) {
	const reads = sayToRedis + `def read(conn): assert say(conn, "GET", "price") == "0"
read(connect())
def job():
    with connect() as conn: read(conn); say(conn, "INCR", "mails")
`
	const dies = `def job():
    with connect() as conn: read(conn); int(say(conn, "INCR", "mails"))
`
	inParallel(t, map[string]func(*testing.T){
		"at a time of day": func(t *testing.T) {
			expectRefusal(t, "as a daily job does", newPriceStore(t, new(atomic.Int64)), nightly(2*time.Hour)+reads+"schedule()")
		},
		"whose loop dies of its failed write": func(t *testing.T) {
			expectRefusal(t, "as a daily job does", newPriceStore(t, new(atomic.Int64)), nightly(2*time.Hour)+reads+dies+"schedule()")
		},
		"but not such a loop with a period": func(t *testing.T) {
			mustDeployShop(t, newPriceStore(t, new(atomic.Int64)), reads+dies+`def loop():
    while True: time.sleep(7200); job()
threading.Thread(target=loop, daemon=True).start()`)
		},
		"but not a frequent one": func(t *testing.T) {
			mustDeployShop(t, newPriceStore(t, new(atomic.Int64)), reads+"every(300, job)")
		},
	})
}
