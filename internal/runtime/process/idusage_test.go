package process_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testenv"
)

// harmlessIDs are lines for serversWithIDs.
var harmlessIDs = map[string]string{
	"Python": `instance = str(uuid.uuid4())[:8]
    print(f"instance {instance} is up")
    boundary = uuid.uuid4().hex
    def health(self):
        body = repr({"ok": True,
                     "instance": instance})
        self.wfile.write(body.encode())
    Handler.do_PUT = health`,
	"Node.js": `const INSTANCE = randomUUID(), started = Date.now();
const stamp = Math.random().toString(36).slice(2);
const page = ` + "`<script src=\"/shop.js?v=${stamp}\"></script>`" + `;
function send(res, value) { res.end(JSON.stringify(value)); }
shop.routes = {
  health(req, res) { send(res, { instance: INSTANCE, started }); },
  home(req, res) { res.end(page); },
};`,
	"Ruby": `INSTANCE = SecureRandom.hex(8)
puts "instance #{INSTANCE} is up"`,
	"Java": `class Tokens {
            static final String SIGNING_SECRET = UUID.randomUUID().toString();
            static final String INSTANCE = UUID.randomUUID().toString();
        }
        last = Tokens.SIGNING_SECRET.length();
        System.out.println("instance " + Tokens.INSTANCE);`,
}

func deployWithIDs(t *testing.T, language, lines string, excused ...string) error {
	server := serversWithIDs[language]
	testenv.Tool(t, server.command[0])
	host := newProvider(t, underTLS, nil).host
	_, err := deploySource(t, server.file, fmt.Sprintf(server.source, lines), server.build, server.command, func(fn *manifest.Function) {
		fn.AllowHosts, fn.RepeatingIDs, fn.WarmupTimeout = []string{host}, excused, max(fn.WarmupTimeout, 2*time.Minute)
	})
	return err
}

func TestIDThatIsOnlyLoggedOrShownIsLetThrough(t *testing.T) {
	cases := map[string]func(*testing.T){}
	for language, lines := range harmlessIDs {
		cases[language] = func(t *testing.T) {
			if err := deployWithIDs(t, language, lines); err != nil {
				t.Error(err)
			}
		}
	}
	inParallel(t, cases)
}

func TestIDThatIsUsedAsAnOwnerIsRefusedWhateverItsName(t *testing.T) {
	t.Parallel()
	err := deployWithIDs(t, "Node.js", "const BOOT_ID = randomUUID();\nshop.buy = (seat) => fetch(`https://seats/lock/${seat}?owner=${BOOT_ID}`);")
	if !strings.Contains(fmt.Sprint(err), "as it starts (BOOT_ID, at ") {
		t.Errorf("got %v", err)
	}
}

func TestOwnerThatTheFirstRequestMakesIsRefused(t *testing.T) {
	const lazily = `def post(self):
        global %s
        if "%[1]s" not in globals():
            %[1]s = uuid.uuid4().hex
        Handler.do_GET(self)
    Handler.do_POST = post
    def buy(seat):
        fetch("/seats", %[1]s)`
	deploy := func(t *testing.T, name string) string {
		server := serversWithIDs["Python"]
		host := newProvider(t, underTLS, nil).host
		_, err := deploySource(t, server.file, fmt.Sprintf(server.source, fmt.Sprintf(lazily, name)), "", server.command, func(fn *manifest.Function) {
			fn.AllowHosts, fn.WarmupRequests, fn.Sample.Method = []string{host}, 8, "POST"
		})
		return fmt.Sprint(err)
	}
	inParallel(t, map[string]func(*testing.T){
		"an owner": func(t *testing.T) {
			if got := deploy(t, "OWNER"); !strings.Contains(got, `repeating_ids: [OWNER]`) {
				t.Errorf("got %s", got)
			}
		},
		"the sample's cart": func(t *testing.T) {
			if got := deploy(t, "cart"); got != "<nil>" {
				t.Error(got)
			}
		},
	})
}

const ownersInGo = `package main

import ("crypto/rand"; "fmt"; "net/http"; "os"; "strings")

var owner, instance, lockPrefix, lastHolder = rand.Text(), rand.Text(), strings.ToLower(fmt.Sprint("SEATS:", len(os.Args))), ""

func main() {
	http.HandleFunc("/", func(http.ResponseWriter, *http.Request) { lastHolder = rand.Text() })
	http.HandleFunc("/hook", func(http.ResponseWriter, *http.Request) { owner = rand.Text() })
	http.HandleFunc("/buy", func(http.ResponseWriter, *http.Request) { http.Get(fmt.Sprint(owner, instance, lockPrefix, lastHolder)) })
	http.ListenAndServe("127.0.0.1:8080", nil)
}`

func TestOwnerInAGoServersVariableIsRefused(t *testing.T) {
	deploy := func(t *testing.T, change func(*manifest.Function)) string {
		host := newProvider(t, underTLS, nil).host
		_, err := deploySource(t, "main.go", ownersInGo, "CGO_ENABLED=0 go build -o server main.go", []string{"./server"}, change, func(fn *manifest.Function) { fn.AllowHosts = []string{host} })
		return fmt.Sprint(err)
	}
	passes := func(change func(*manifest.Function)) func(*testing.T) {
		return func(t *testing.T) {
			if got := deploy(t, change); got != "<nil>" {
				t.Error(got)
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"from start-up": func(t *testing.T) {
			if got := deploy(t, func(*manifest.Function) {}); !strings.Contains(got, "repeating_ids: [owner]") {
				t.Errorf("got %s", got)
			}
		},
		"from the hook": passes(withHook),
		"excused":       passes(func(fn *manifest.Function) { fn.RepeatingIDs = []string{"owner"} }),
	})
}

func TestOwnerFromNanoidIsRefused(t *testing.T) {
	t.Parallel()
	testenv.Tool(t, "node")
	// This draws as that package does.
	const build = `mkdir -p node_modules/nanoid && echo 'let stock, used = 0; exports.nanoid = () => {
  if (!stock || stock.length < 21) require("crypto").randomFillSync(stock = Buffer.alloc(2688));
  else if (used + 21 > stock.length) used = 0;
  return stock.toString("hex", used, used += 21); };' > node_modules/nanoid/index.js`
	const source = `const { nanoid } = require('nanoid');
const owner = nanoid();
const instance = nanoid();
const leaseId = nanoid();
require('http').createServer((req, res) => {
  const lockToken = nanoid();
  if (req.url === '/buy') fetch(owner + instance + leaseId + lockToken);
  res.end();
}).listen(8080);`
	host := newProvider(t, underTLS, nil).host
	_, err := deploySource(t, "shop.js", source, build, []string{"node", "shop.js"}, func(fn *manifest.Function) { fn.AllowHosts = []string{host} })
	if !strings.Contains(fmt.Sprint(err), "repeating_ids: [leaseId, owner]") && !strings.Contains(fmt.Sprint(err), "repeating_ids: [owner, leaseId]") {
		t.Errorf("got %v", err)
	}
}

func TestIDIsFollowedThroughTheSourceInAnImage(t *testing.T) {
	t.Parallel()
	fn, bundle := unrulyImage(t, v1.Config{}, `import sys; sys.path.append("/srv"); import ids`, texts(
		"srv/ids.py", "import uuid\nSHOWN = uuid.uuid4().hex\nSENT = uuid.uuid4().hex\nprint(SHOWN, SENT)\n", "srv/buy.py", "import ids\npost(ids.SENT)\n"))
	fn.AllowHosts = []string{newProvider(t, underTLS, nil).host}
	if _, _, err := warmWithWarnings(t, fn, bundle); !strings.Contains(fmt.Sprint(err), "repeating_ids: [SENT]") {
		t.Errorf("got %v", err)
	}
}
