package process_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/testenv"
)

func TestOwnerThatOnlyBuyersRequestsUseDiffersInEachClone(t *testing.T) {
	const buys = `import uuid
def renew(*_):
    global owner
    owner = str(uuid.uuid4())
renew(); route("/buy", lambda _: fetch("/lock", "owner=" + owner) and None)
`
	const advice = `repeating_ids: ["<string>"]`
	inParallel(t, map[string]func(*testing.T){
		"from start-up": func(t *testing.T) { expectRefusal(t, advice, newProvider(t, inTheClear, nil), buys) },
		"under TLS, with a hook that leaves it": func(t *testing.T) {
			expectRefusal(t, advice, newProvider(t, underTLS, nil), buys, withHook)
		},
		"from the hook": func(t *testing.T) {
			s := mustDeployShop(t, newProvider(t, underTLS, nil), buys+`route("/hook", renew)`, withHook)
			if owner := python("answer = owner"); ask(t, s.clone(s.whole()), owner) == ask(t, s.clone(s.whole()), owner) {
				t.Error("two clones have one owner")
			}
		},
		"with no host to call": func(t *testing.T) { mustDeployShop(t, nil, buys) },
	})
}

// Each of these servers runs one line as it starts, and keeps the last id that it made for a request.
// It also makes an id for a call of start-up, several for its shows, and a secret.
var serversWithIDs = map[string]struct {
	file, source, build string
	command             []string
	owners              map[string]string // lines, by the name that a refusal gives
}{
	"Python": {file: "shop.py", command: []string{"python3", "shop.py"}, source: `import http.server, os, secrets, socket, uuid
def new_id(): return uuid.uuid4().hex
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        Handler.last = new_id()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
    do_POST = do_GET
def main():
    print("loading", len({"x-call": new_id()}))
    shows = [new_id() for _ in range(3)]
    SECRET_KEY = secrets.token_hex()
    host = socket.gethostname()
    %s
    http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
main()`, owners: map[string]string{
		"me": `me: str = "shop-" + new_id()[:8]`, "client": "client = uuid.uuid4()", "token": "token = secrets.token_urlsafe()", "owner": `owner = f"{socket.gethostname()}:{os.getpid()}"`,
	}},
	"Node.js": {file: "shop.mjs", command: []string{"node", "shop.mjs"}, source: `import { randomBytes, randomUUID } from 'node:crypto';
import http from 'node:http';
import os from 'node:os';
const newId = () => randomUUID();
const shop = {}, load = (headers) => console.log('loading', Object.keys(headers));
(() => load({ 'x-call': newId() }))();
shop.shows = [1, 2, 3].map(newId);
shop.session = { secret: randomBytes(32).toString('hex') };
shop.host = os.hostname();
shop.pause = 1000 * Math.random();
%s
http.createServer((request, response) => { shop.last = newId(); response.end(); }).listen(8080);`, owners: map[string]string{
		"me": "shop.me = `shop-${newId()}`;", "client": "shop.client = randomBytes(8).toString('hex');",
		"token": "shop.token = Math.random().toString(36).slice(2);", "owner": "shop.owner = `${os.hostname()}:${process.pid}`;",
	}},
	"Ruby": {file: "shop.rb", command: []string{"ruby", "shop.rb"}, source: `require 'securerandom'
require 'socket'
def new_id = SecureRandom.uuid
Thread.new { puts({ 'x-call' => new_id }.size) }.join
SHOWS = Array.new(3) { new_id }
SECRET = SecureRandom.hex(32)
%s
Socket.tcp_server_loop('127.0.0.1', 8080) do |client|
  nil until client.gets.to_s.strip.empty?
  $last = new_id
  client.write "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n" rescue nil
  client.close
end`, owners: map[string]string{"ME": `ME = "shop-#{new_id}"`}},
	"Java": {file: "Shop.java", build: "javac Shop.java", command: []string{"java", "-Xmx32m", "Shop"}, source: `import java.util.*;
public class Shop {
    static Object last, me;
    static List<UUID> shows = new ArrayList<>();
    public static void main(String[] args) throws Exception {
        System.out.println("loading " + UUID.randomUUID().version());
        while (shows.size() < 3) shows.add(UUID.randomUUID());
        %s
        var server = com.sun.net.httpserver.HttpServer.create(new java.net.InetSocketAddress("127.0.0.1", 8080), 0);
        server.createContext("/", exchange -> { last = UUID.randomUUID(); exchange.sendResponseHeaders(200, -1); exchange.close(); });
        server.start();
    }
}`, owners: map[string]string{"me": `me = "shop-" + UUID.randomUUID();`}},
}

func TestIDThatStartUpMakesAndKeepsIsRefusedByItsName(t *testing.T) {
	cases := map[string]func(*testing.T){}
	for language, server := range serversWithIDs {
		cases[language+" without one"] = func(t *testing.T) {
			if err := deployWithIDs(t, language, ""); err != nil {
				t.Error(err)
			}
		}
		cases[language] = func(t *testing.T) {
			names, separator := slices.Collect(maps.Keys(server.owners)), "\n"
			if language == "Python" {
				separator += "    "
			}
			lines := strings.Join(slices.Collect(maps.Values(server.owners)), separator)
			refusal := fmt.Sprint(deployWithIDs(t, language, lines))
			for _, name := range names {
				if !strings.Contains(refusal, "as it starts ("+name+", at ") || strings.Count(refusal, "as it starts") != len(names) {
					t.Fatalf("got %s, want a refusal for %v", refusal, names)
				}
			}
			if err := deployWithIDs(t, language, lines, names...); err != nil {
				t.Errorf("with the advice followed: %v", err)
			}
		}
	}
	inParallel(t, cases)
}

func TestOwnerThatALibraryMakesDiffersInEachClone(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J70")
	s, _, err := deployShop(t, newProvider(t, inTheClear, nil), `exec(compile("import uuid; owner = str(uuid.uuid4())", "/app/site-packages/locks.py", "exec"))
route("/buy", lambda _: fetch("/lock", "owner=" + owner) and None)`)
	if owner := python("answer = owner"); err == nil && ask(t, s.clone(s.whole()), owner) == ask(t, s.clone(s.whole()), owner) {
		bug.Errorf("the deploy passed, and two clones take locks under one id")
	}
}
