package process_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
			fn.AllowHosts, fn.WarmupRequests = []string{host}, 8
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
