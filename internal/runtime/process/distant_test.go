package process_test

import (
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testenv"
)

// dailyFromStartUp sleeps until a time of day that is two hours after its start, so that it wakes later after a later start.
func dailyFromStartUp(sleep, job string) string {
	return fmt.Sprintf(`moment = time.time() + 7200
left = lambda: (moment - time.time()) %% 86400
def until_it_works(pause):
    while True:
        try: return fetch("/mail", "all").index("sent")
        except Exception: time.sleep(pause)
def loop():
    while True: time.sleep(%s); %s
threading.Thread(target=loop, daemon=True).start()`, sleep, job)
}

func TestDailyJobWhoseFirstSleepLooksLikeAPeriodIsRefused(t *testing.T) {
	refused := func(sleep, job string) func(*testing.T) {
		return func(t *testing.T) {
			expectRefusal(t, "as a daily job does", newProvider(t, inTheClear, nil), dailyFromStartUp(sleep, job))
		}
	}
	const mail = `fetch("/mail", "all")`
	inParallel(t, map[string]func(*testing.T){
		"in seconds":             refused("left()", mail),
		"in minutes with jitter": refused("(left() // 60 + 1) * 60 + os.urandom(1)[0] / 100", mail),
		"in hours":               refused("(left() // 3600 + 1) * 3600", mail),
		"with retries":           refused("left()", "until_it_works(600)"),
		"with slow retries":      refused("left()", "until_it_works(5400)"),
	})
}

func TestCleanUpThatWaitsInOtherWaysDeploys(t *testing.T) {
	testenv.Need(t, runtime.GOARCH == "amd64", "x86-64")
	deploys := func(code string) func(*testing.T) {
		return func(t *testing.T) {
			mustDeployShop(t, newProvider(t, inTheClear, nil), code+"\nthreading.Thread(target=loop, daemon=True).start()")
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"for an event, and would not survive a failure": deploys(`def loop():
    while not threading.Event().wait(12 * 3600): fetch("/purge", "old")`),
		"in an event loop": deploys(`import asyncio
async def purge():
    while True: await asyncio.sleep(4500); fetch("/purge", "old")
loop = lambda: asyncio.run(purge())`),
	})
}

// Until its call has really succeeded, this job does just what a clean-up every two hours does.
func TestDailyJobThatRetriesAfterHoursIsRefused(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J391")
	if _, _, err := deployShop(t, newProvider(t, inTheClear, nil), dailyFromStartUp("left()", "until_it_works(7200)")); err == nil {
		bug.Errorf("the deploy passed, and every clone that is two hours old sends the mail")
	}
}

// These servers write two hours after their start, and then every so many hours.
const (
	periodicGo = `package main

import (
	"net/http"
	"os"
	"time"
)

func main() {
	go func() {
		for time.Sleep(2 * time.Hour); ; time.Sleep(%d * time.Hour) {
			http.Post(os.Getenv("PROVIDER")+"/purge", "", nil)
		}
	}()
	http.ListenAndServe("127.0.0.1:8080", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
}`
	periodicNode = `const http = require("http");
const purge = () => http.request(process.env.PROVIDER + "/purge", {method: "POST"}, answer => answer.resume()).on("error", () => {}).end();
setTimeout(() => { purge(); setInterval(purge, %d * 3600e3); }, 2 * 3600e3);
http.createServer((_, answer) => answer.end()).listen(8080);`
	periodicJava = `import java.net.*;
import java.util.concurrent.*;

public class Shop {
    public static void main(String[] args) throws Exception {
        Executors.newScheduledThreadPool(1).scheduleWithFixedDelay(() -> {
            try {
                var call = (HttpURLConnection) URI.create(System.getenv("PROVIDER") + "/purge").toURL().openConnection();
                call.setRequestMethod("POST");
                call.getResponseCode();
            } catch (java.io.IOException e) {}
        }, 2, %d, TimeUnit.HOURS);
        var server = com.sun.net.httpserver.HttpServer.create(new InetSocketAddress(8080), 0);
        server.createContext("/", exchange -> { exchange.sendResponseHeaders(200, -1); exchange.close(); });
        server.start();
    }
}`
)

func TestSecondSleepTellsACleanUpFromADailyJob(t *testing.T) {
	testenv.Need(t, runtime.GOARCH == "amd64", "x86-64")
	cases := map[string]func(*testing.T){}
	for _, server := range []struct{ example, file, source, build, command string }{
		{"", "main.go", periodicGo, "CGO_ENABLED=0 go build -o server main.go", "./server"},
		{"checkout-node", "shop.js", periodicNode, "", "node shop.js"},
		{"checkout-java", "Shop.java", periodicJava, "javac Shop.java", "java -Xmx32m Shop"},
	} {
		for _, hours := range []int{6, 24} {
			cases[fmt.Sprint(server.file, " every ", hours)] = func(t *testing.T) {
				if server.example != "" {
					processtest.Need(t, server.example)
				}
				store := newProvider(t, inTheClear, nil)
				_, err := deploySource(t, server.file, fmt.Sprintf(server.source, hours), server.build, strings.Fields(server.command), func(fn *manifest.Function) {
					fn.Env["PROVIDER"], fn.AllowHosts, fn.BackgroundHosts = store.url, []string{store.host}, []string{store.host}
				})
				if daily := hours == 24; daily && !strings.Contains(fmt.Sprint(err), "as a daily job does") || !daily && err != nil {
					t.Errorf("got %v", err)
				}
				if len(store.heard("/purge")) > 0 {
					t.Error("a trial clone's call reached its host")
				}
			}
		}
	}
	inParallel(t, cases)
}

// All writes to one database look alike but for their statements.
func TestDailyWriteBesideAFrequentOneToItsDatabaseIsRefused(t *testing.T) {
	testenv.Need(t, runtime.GOARCH == "amd64", "x86-64")
	const writes = sayToRedis + `def count(key):
    with connect() as conn: say(conn, "INCR", key)
job = lambda: count("mails"); every(300, lambda: count("beats"))
`
	deploys := func(code string) func(*testing.T) {
		return func(t *testing.T) { mustDeployShop(t, newPriceStore(t, new(atomic.Int64)), code) }
	}
	inParallel(t, map[string]func(*testing.T){
		"at a time of day": func(t *testing.T) {
			expectRefusal(t, "as a daily job does", newPriceStore(t, new(atomic.Int64)), nightly(2*time.Hour)+writes+"schedule()")
		},
		"but not a clean-up at fixed hours": deploys(strings.Replace(nightly(2*time.Hour), "86400", "21600", 1) + writes + "schedule()"),
	})
}

func TestSleepUntilAMidnightThatIsSecondsAwayIsRefused(t *testing.T) {
	testenv.Need(t, runtime.GOARCH == "amd64", "x86-64")
	// However slow the parent is, it leaves the job to its clones.
	const job = `def job():
    while os.path.exists(os.environ["FORKTREE_WARMUP"]): time.sleep(0.2)
    fetch("/mail", "all")
`
	patient := func(fn *manifest.Function) { fn.WarmupTimeout = 5 * time.Minute }
	inParallel(t, map[string]func(*testing.T){
		"at a time of day": func(t *testing.T) {
			expectRefusal(t, "as a daily job does", newProvider(t, inTheClear, nil), nightly(15*time.Second)+job+"schedule()", patient)
		},
		"but not a report soon after each start, and then daily": func(t *testing.T) {
			mustDeployShop(t, newProvider(t, inTheClear, nil), job+`def loop():
    time.sleep(15)
    while True: job(); time.sleep(86400)
threading.Thread(target=loop, daemon=True).start()`, patient)
		},
	})
}
