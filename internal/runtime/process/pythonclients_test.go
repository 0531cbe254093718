package process_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/forktree/forktree/internal/testenv"
)

// The sample uses none of the connections, so no trial clone shows what becomes of them.
const shopWithClients = `import asyncio, http.client, http.server, ssl, threading
import redis, redis.asyncio
CLEAR, TLS, WEB = %d, %d, %d
URL = f'https://localhost:{WEB}/'
loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()
def wait(call): return asyncio.run_coroutine_threadsafe(call, loop).result()
%s
price()
class Shop(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        try:
            body = price() if self.path == '/price' else b'ok'
        except Exception as error:
            body = repr(error).encode()
        self.send_response(200)
        self.send_header('Content-Length', len(body))
        self.end_headers()
        self.wfile.write(body)
    def log_message(*_): pass
http.server.HTTPServer(('127.0.0.1', 8080), Shop).serve_forever()
`

func TestPythonsClientsVouchForTheirOwnPorts(t *testing.T) {
	needPackages(t, "python3-redis", "python3-requests", "python3-httpx", "python3-aiohttp")
	key, certificate := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "certificate")
	must(exec.Command(testenv.Tool(t, "openssl"), "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=redis", "-keyout", key, "-out", certificate).Output())
	plain, encrypted := claimOnePort(t), claimOnePort(t)
	runBeside(t, fmt.Sprint("127.0.0.1:", encrypted), "redis-server", "--bind", "127.0.0.1", "127.0.0.2", "--protected-mode", "no", "--port", fmt.Sprint(plain), "--save", "",
		"--tls-port", fmt.Sprint(encrypted), "--tls-key-file", key, "--tls-cert-file", certificate, "--tls-auth-clients", "no")
	site := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "70") }))
	t.Cleanup(site.Close)
	web := site.Listener.Addr().(*net.TCPAddr).Port
	deploy := func(code, refusal string) func(*testing.T) {
		return func(t *testing.T) {
			s, err := deploySource(t, "shop.py", fmt.Sprintf(shopWithClients, plain, encrypted, web, code), "", []string{"/usr/bin/python3", "shop.py"},
				allowing(fmt.Sprint("localhost:", plain)), allowing(fmt.Sprint("localhost:", encrypted)), allowing(fmt.Sprint("localhost:", web)),
				allowing(fmt.Sprint("127.0.0.2:", encrypted)))
			expectPrice(t, s, err, refusal)
		}
	}
	const underTLS = "store = redis.Redis('localhost', TLS, ssl=True, ssl_cert_reqs='none')\n"
	const onAsyncio = `import aiohttp
async def connect(): return redis.asyncio.Redis(host='localhost', port=TLS, ssl=True, ssl_cert_reqs='none'), aiohttp.ClientSession()
store, session = wait(connect())
async def fetch():
    async with session.get(URL, ssl=False) as answer:
        return await store.echo(await answer.read())
def price(): return wait(fetch())`
	const stillLoop = "asyncio.set_event_loop(asyncio.new_event_loop()); wait = asyncio.get_event_loop().run_until_complete\n"
	const beating = underTLS + `import time
def price(): return store.echo(70)
def beat():
    while True: time.sleep(3600); %s
threading.Thread(target=beat, daemon=True).start()`
	const beatingOnAsyncio = `store = redis.asyncio.Redis(host='localhost', port=TLS, ssl=True, ssl_cert_reqs='none')
def price(): return wait(store.echo(70))
async def beat():
    while True: await asyncio.sleep(3600); await store.ping()
task = asyncio.run_coroutine_threadsafe(beat(), loop)`
	inParallel(t, map[string]func(*testing.T){
		"a timer that only pings":     deploy(fmt.Sprintf(beating, "store.ping()"), ""),
		"one on asyncio":              deploy(beatingOnAsyncio, ""),
		"one that pings, then works":  deploy(fmt.Sprintf(beating, "store.ping() and store.incr('jobs')"), "background_hosts: ["),
		"one that does in a pipeline": deploy(fmt.Sprintf(beating, "store.pipeline().ping().incr('jobs').execute()"), "background_hosts: ["),
		"a bare connection to another host with the same port": deploy(underTLS+`import socket
kept = ssl._create_unverified_context().wrap_socket(socket.create_connection(('127.0.0.2', TLS)))
def price():
    kept.send(b'PING\r\n'); kept.recv(7)
    return store.echo(70)`, "did not replace them all"),
		"a host by its address": deploy(`store = redis.Redis('127.0.0.1', CLEAR)
def price(): return store.echo(70)`, ""),
		"a bare connection to another host": deploy(underTLS+`kept = http.client.HTTPSConnection('localhost', WEB, context=ssl._create_unverified_context())
def price():
    kept.request('GET', '/')
    return store.echo(kept.getresponse().read())`, "did not replace them all"),
		"requests": deploy(underTLS+`import requests
session = requests.Session()
def price(): return store.echo(session.get(URL, verify=False).content)`, ""),
		"httpx and Redis in the clear": deploy(`import httpx
store, client = redis.from_url(f'redis://localhost:{CLEAR}'), httpx.Client(verify=False)
def price(): return store.echo(client.get(URL).content)`, ""),
		"asyncio":                             deploy(onAsyncio, ""),
		"a loop that runs only for a request": deploy(stillLoop+onAsyncio, ""),
		"such a loop with Redis alone": deploy(stillLoop+`store = redis.asyncio.Redis(host='localhost', port=TLS, ssl=True, ssl_cert_reqs='none')
def price(): return wait(store.echo(70))`, ""),
	})
}

const bareHTTP = `import http.client, socket
host, context = %q, ssl._create_unverified_context(); context.set_alpn_protocols(["http/1.1"])
def call(): kept.request("POST", "/", "seat"); return kept.getresponse().read().decode()
def caller():
    try: return call()
    except (OSError, http.client.HTTPException): return recover()
`

// A deploy lets HTTP's connections through, and http.client does not look whether its own is still open.
func TestBareHTTPConnectionFromStartUpIsOpenedAnew(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J730")
	p := newProvider(t, underTLS, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "sold") })
	s := mustDeployShop(t, p, fmt.Sprintf(bareHTTP, p.host)+`recover = lambda: "it failed"
kept = http.client.HTTPSConnection(host, context=context); call()`)
	if got := ask(t, s.clone(s.whole()), python("answer = caller()")); got != "sold" {
		bug.Errorf("a clone's first call: %s", got)
	}
}

// Only the program knows all that it does to a new connection.
func TestBareHTTPConnectionIsLeftToAProgramThatConnectsAgain(t *testing.T) {
	works := func(connect string) func(*testing.T) {
		return func(t *testing.T) {
			p := newProvider(t, underTLS, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "sold") })
			s := mustDeployShop(t, p, fmt.Sprintf(bareHTTP, p.host)+`def recover():
    global kept, prepared
    `+connect+`
    prepared = kept.sock
    return call()
recover()`)
			expect(t, s.clone(s.whole()), "answer = caller(), kept.sock is prepared", "('sold', True)")
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"a socket of its own": works(`kept = http.client.HTTPConnection(host); kept.sock = context.wrap_socket(socket.create_connection((kept.host, kept.port)))`),
		"a login":             works(`kept = http.client.HTTPSConnection(host, context=context); call()`),
		"a priority":          works(`kept = http.client.HTTPSConnection(host, context=context); kept.connect(); kept.sock.setsockopt(socket.SOL_SOCKET, socket.SO_PRIORITY, 3)`),
	})
}
