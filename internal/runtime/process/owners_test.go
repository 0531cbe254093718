package process_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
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

// libraryID has a module of a library make an id as it is loaded, which buyers' requests then send.
func libraryID(module string) string {
	return `exec(compile("import uuid; owner = str(uuid.uuid4())", "/app/site-packages/` + module + `", "exec"))
route("/buy", lambda _: fetch("/lock", "owner=" + owner) and None)`
}

// Each library's client makes an id. The server keeps one of them, and drops one, as after a migration under a lock.
var serversWithLibraries = map[string]struct{ file, source, build, command string }{
	"Node.js": {"shop.js", `const { Client } = require('./node_modules/%[1]s');
(() => new Client())();
global.kept = %[2]v && new Client();
require('http').createServer((_, answer) => answer.end()).listen(8080);`,
		`mkdir -p node_modules/%[1]s; echo 'exports.Client = class { constructor() { this.identifier = require("crypto").randomUUID(); } };' >node_modules/%[1]s/index.js`, "node shop.js"},
	"Ruby": {"shop.rb", `require 'socket'
require './gems/%[1]s/client'
Thread.new { Client.new; nil }.join
KEPT = %[2]v && Client.new
Socket.tcp_server_loop('127.0.0.1', 8080) do |client|
  nil until client.gets.to_s.strip.empty?
  client.write "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n" rescue nil
  client.close
end`, `mkdir -p gems/%[1]s; printf 'require "securerandom"; class Client; def initialize\n@identifier = SecureRandom.uuid\nend end' >gems/%[1]s/client.rb`, "ruby shop.rb"},
	"Java": {"Shop.java", `public class Shop {
    static Object kept;
    public static void main(String[] args) throws Exception {
        new org.%[1]s.Client();
        kept = %[2]v ? new org.%[1]s.Client() : null;
        var server = com.sun.net.httpserver.HttpServer.create(new java.net.InetSocketAddress("127.0.0.1", 8080), 0);
        server.createContext("/", exchange -> { exchange.sendResponseHeaders(200, -1); exchange.close(); });
        server.start();
    }
}`, `echo 'package org.%[1]s; public class Client { Object identifier = java.util.UUID.randomUUID(); }' >Client.java; javac -d . Client.java Shop.java`, "java -Xmx32m Shop"},
}

func TestOwnerThatALibraryForLocksMakesIsRefused(t *testing.T) {
	cases := map[string]func(*testing.T){
		"Python": func(t *testing.T) {
			expectRefusal(t, "repeating_ids: [locks.py]", newProvider(t, inTheClear, nil), libraryID("locks.py"))
		},
		"Python, excused": func(t *testing.T) {
			mustDeployShop(t, newProvider(t, inTheClear, nil), libraryID("locks.py"), func(fn *manifest.Function) { fn.RepeatingIDs = []string{"locks.py"} })
		},
		"Python, another library": func(t *testing.T) { mustDeployShop(t, newProvider(t, inTheClear, nil), libraryID("release/blocks.py")) },
	}
	for language, server := range serversWithLibraries {
		deploy := func(t *testing.T, library string, kept bool) string {
			command, host := strings.Fields(server.command), newProvider(t, underTLS, nil).host
			testenv.Tool(t, command[0])
			_, err := deploySource(t, server.file, fmt.Sprintf(server.source, library, kept), fmt.Sprintf(server.build, library), command, func(fn *manifest.Function) {
				fn.AllowHosts, fn.WarmupTimeout = []string{host}, max(fn.WarmupTimeout, 2*time.Minute)
			})
			return fmt.Sprint(err)
		}
		cases[language] = func(t *testing.T) {
			if got := deploy(t, "redlock", true); !strings.Contains(got, "repeating_ids: [identifier]") {
				t.Errorf("got %s", got)
			}
		}
		cases[language+", dropped or another library's"] = func(t *testing.T) {
			if got := deploy(t, "redlock", false) + deploy(t, "clock", true); got != "<nil><nil>" {
				t.Errorf("got %s", got)
			}
		}
	}
	inParallel(t, cases)
}

// redlock draws a value for each lock, and sets its expiration to 0 as it releases it.
func TestReleasedLockOfRedlocksNeedsNoExcuse(t *testing.T) {
	const library = `class Lock { constructor(value) { this.value = value; this.expiration = Date.now() + 9e6; } release() { this.expiration = 0; } }
const acquire = () => new Lock(crypto.randomBytes(16).toString("hex"));`
	const common, module = `const crypto = require("crypto");` + library + `module.exports = { Lock, acquire };`, `import crypto from "crypto";` + library + `export { Lock, acquire };`
	deploy := func(file, library, code, want string) func(*testing.T) {
		return func(t *testing.T) {
			testenv.Tool(t, "node")
			source := fmt.Sprintf(`import http from "http"; import * as all from "./node_modules/redlock/%s";
globalThis.migration = (all.default || all).acquire();
%s
http.createServer((_, answer) => answer.end()).listen(8080);`, file, code)
			build := fmt.Sprintf("mkdir -p node_modules/redlock; echo '%s' >node_modules/redlock/%s", library, file)
			_, err := deploySource(t, "shop.mjs", source, build, []string{"node", "shop.mjs"}, allowing(newProvider(t, underTLS, nil).host))
			if !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("got %v, want %s", err, want)
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"CommonJS":             deploy("index.js", common, "migration.release()", "<nil>"),
		"a module":             deploy("index.mjs", module, "migration.release()", "<nil>"),
		"one that is held":     deploy("index.js", common, "", "repeating_ids: ["),
		"a value that is kept": deploy("index.js", common, "globalThis.owner = migration.value; migration.release()", "repeating_ids: ["),
	})
}

// No clone uses this id again, but it is kept just as a leader's is.
func TestReleasedLockThatStaysInAGlobalNeedsNoExcuse(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J650")
	_, _, err := deployShop(t, newProvider(t, inTheClear, nil), `exec(compile("""import uuid
class Lock:
    def __init__(self): self.value = str(uuid.uuid4())
    def release(self): self.expiration = 0
""", "/app/site-packages/redlock.py", "exec"))
migration = Lock(); migration.release()`)
	if strings.Contains(fmt.Sprint(err), "repeating_ids") {
		bug.Errorf("%v", err)
	} else if err != nil {
		t.Error(err)
	}
}

func TestOwnerAtTheTopOfAPerlOrPHPScriptIsRefused(t *testing.T) {
	refused := func(program, file, source string) func(*testing.T) {
		return func(t *testing.T) {
			testenv.Tool(t, program)
			host := newProvider(t, underTLS, nil).host
			for want, excused := range map[string][]string{"repeating_ids: [owner]": nil, "<nil>": {"owner"}} {
				_, err := deploySource(t, file, source, "", []string{program, file}, func(fn *manifest.Function) { fn.AllowHosts, fn.RepeatingIDs = []string{host}, excused })
				if !strings.Contains(fmt.Sprint(err), want) {
					t.Errorf("got %v, want %s", err, want)
				}
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"Perl": refused("perl", "shop.pl", fmt.Sprintf(drawingPerl, `my $owner = "shop-$$-" . int rand 1e9; sub buy { take($owner) }`, "rand")),
		"PHP":  refused("php", "shop.php", strings.Replace(drawingPHP, "mt_rand();", "$owner = uniqid(); $buy = fn() => take($owner);", 1)),
	})
}

func TestOwnerThatALibraryMakesDiffersInEachClone(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J70")
	s, _, err := deployShop(t, newProvider(t, inTheClear, nil), libraryID("store/client.py"))
	if owner := python("answer = owner"); err == nil && ask(t, s.clone(s.whole()), owner) == ask(t, s.clone(s.whole()), owner) {
		bug.Errorf("the deploy passed, and two clones take locks under one id")
	}
}
