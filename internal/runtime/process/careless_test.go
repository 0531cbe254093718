package process_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// Each server answers an order with its path and its client's port. The other paths answer "ok" and misbehave.
// What they leave for later is done by the next order, between its answer's head and its body.
const (
	carelessNode = `const later = [], stray = 'HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nother';
const faults = {
  destroy: (socket) => later.push(() => socket.destroy()),
  reset: (socket) => later.push(() => socket.resetAndDestroy()),
  end: (socket) => later.push(() => socket.end()),
  write: (socket) => later.push(() => socket.write(stray)),
  cork: (socket) => later.push(() => socket.cork()),
  pause: (socket) => later.push(() => socket.pause()),
  timeout: (socket) => socket.setTimeout(1, () => socket.destroy()),
  listen: (socket) => later.push(() => socket.on('data', () => socket.write(stray))),
  response: (socket) => later.push(() => socket._httpMessage?.end('other')),
  request: (socket, request) => later.push(() => request.destroy()),
  property: (socket) => { socket.buyer = 'other'; },
  bound: (socket) => later.push(socket.destroy.bind(socket)),
  twice: (socket, request, response) => { response.end('ok'); socket.write(stray); },
  handle: (socket) => { const { _handle } = socket; later.push(() => _handle.readStop()); },
  pipe: (socket) => socket.pipe(new (require('stream').PassThrough)()).on('data', () => socket.write(stray)),
  byhand: (socket) => { socket.write('HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok'); return 'answered'; },
  linger: (socket, request, response) => { response.writeHead(200, { 'Content-Length': 2 }).write('ok'); return 'answered'; },
  connection: (socket) => { const own = announced.has(socket) ? socket : latest; later.push(() => own.destroy()); },
};
let latest;
const announced = new Set(), server = require('http').createServer((request, response) => {
  const { socket, url } = request;
  socket.on('error', () => {});
  if (url.startsWith('/order')) {
    const body = (socket.buyer ?? url) + ' ' + socket.remotePort;
    response.writeHead(200, { 'Content-Length': body.length }).flushHeaders();
    for (const act of later.splice(0)) act();
    setTimeout(() => response.end(body), 3);
  } else if (faults[url.slice(1)]?.(socket, request, response) !== 'answered' && !response.finished) response.end('ok');
}).listen(8080);
if (process.env.LISTENS) server.on('connection', (socket) => announced.add(latest = socket.on('close', () => announced.delete(socket))));`

	// carelessJava begins each Java server's main.
	carelessJava = `class Later {
  static final java.util.Queue<AutoCloseable> acts = new java.util.concurrent.ConcurrentLinkedQueue<>();
  static void run() { for (AutoCloseable act; (act = acts.poll()) != null;) try { act.close(); } catch (Exception e) {} }
  static void await() { var next = new java.util.concurrent.Semaphore(0); acts.add(next::release); next.acquireUninterruptibly(); }
}
byte[] stray = "other".getBytes();`

	carelessServlet = `String path = request.getRequestURI(), body = path.startsWith("/order") ? path + " " + request.getRemotePort() : "ok";
var out = response.getOutputStream();
response.setContentLength(body.length());
response.flushBuffer();
if (path.startsWith("/order")) Later.run();
out.print(body);
response.flushBuffer();
if (path.equals("/linger") || path.equals("/throw")) Later.await();
if (path.equals("/throw")) throw new IllegalStateException();
if (path.equals("/write")) Later.acts.add(() -> { out.write(stray); out.flush(); });
if (path.equals("/close")) Later.acts.add(out);
if (path.equals("/async")) Later.acts.add(request.startAsync()::complete);`

	carelessJetty = carelessJava + `var server = new org.eclipse.jetty.server.Server(8080);
server.setHandler(new org.eclipse.jetty.server.handler.AbstractHandler() {
  public void handle(String target, org.eclipse.jetty.server.Request base, HttpServletRequest request, HttpServletResponse response)
      throws java.io.IOException {
    base.setHandled(true);
    var channel = base.getHttpChannel();
    var socket = channel.getEndPoint();
    switch (target) {
      case "/abort" -> Later.acts.add(() -> channel.abort(new Exception()));
      case "/endpoint" -> Later.acts.add(socket);
      case "/shut" -> Later.acts.add(socket::shutdownOutput);
      case "/flush" -> Later.acts.add(() -> socket.flush(java.nio.ByteBuffer.wrap(stray)));
      case "/connection" -> Later.acts.add(() -> socket.getConnection().close());
      case "/transport" -> Later.acts.add((AutoCloseable) socket.getTransport());
    }` + carelessServlet + `}});
server.start();`

	carelessTomcat = carelessJava + `var tomcat = new org.apache.catalina.startup.Tomcat();
tomcat.setBaseDir("/tmp");
tomcat.getConnector();
var servlet = org.apache.catalina.startup.Tomcat.addServlet(tomcat.addContext("", null), "careless", new HttpServlet() {
  protected void service(HttpServletRequest request, HttpServletResponse response) throws java.io.IOException {` + carelessServlet + `}});
servlet.addMapping("/");
servlet.setAsyncSupported(true);
tomcat.start();
tomcat.getServer().await();`

	carelessJDK = carelessJava + `var server = com.sun.net.httpserver.HttpServer.create(new java.net.InetSocketAddress(8080), 0);
server.setExecutor(java.util.concurrent.Executors.newCachedThreadPool());
server.createContext("/", x -> {
  String path = x.getRequestURI().getPath(), body = path.startsWith("/order") ? path + " " + x.getRemoteAddress().getPort() : "ok";
  x.sendResponseHeaders(200, body.length());
  if (path.startsWith("/order")) Later.run();
  var out = x.getResponseBody();
  out.write(body.getBytes());
  out.flush();
  if (path.equals("/linger")) Later.await();
  if (!path.equals("/open")) out.close();
  if (path.equals("/throw")) { Later.await(); throw new IllegalStateException(); }
  if (path.equals("/write")) Later.acts.add(() -> { out.write(stray); out.flush(); });
  if (path.equals("/again")) Later.acts.add(() -> x.sendResponseHeaders(500, -1));
  if (path.equals("/close")) Later.acts.add(x::close);
});
server.start();`
)

var tomcatJars = []string{"tomcat10-embed-core", "jakarta-annotation-api"}

func TestWhatCarelessHandlersCostTheNextBuyers(t *testing.T) {
	const revocable = "destroy reset end write cork pause listen response request property bound twice"
	const irrevocable = "timeout handle pipe byhand linger"
	inParallel(t, map[string]func(*testing.T){
		"node": func(t *testing.T) {
			fn, artifact := inNode(t, carelessNode)
			tryFaults(t, fn, artifact, revocable, irrevocable)
		},
		"node that listens for connections": func(t *testing.T) {
			fn, artifact := inNode(t, carelessNode)
			fn.Env["LISTENS"] = "1"
			tryFaults(t, fn, artifact, revocable+" connection", irrevocable)
		},
		"jetty": func(t *testing.T) {
			fn, artifact := inJava(t, carelessJetty, "javax.servlet.http", jettyJars...)
			tryFaults(t, fn, artifact, "write close abort endpoint shut flush connection", "transport linger throw async")
		},
		"tomcat": func(t *testing.T) {
			fn, artifact := inJava(t, carelessTomcat, "jakarta.servlet.http", tomcatJars...)
			tryFaults(t, fn, artifact, "write close", "linger throw async")
		},
		"jdk": func(t *testing.T) {
			fn, artifact := inJava(t, carelessJDK, "java.io")
			tryFaults(t, fn, artifact, "write again close", "linger throw open")
		},
	})
}

// tryFaults demands each order's own answer: after each fault by itself, and among all of them on eight lanes.
// After the first kind of fault, the order must have come on the connection that the careless handler had.
func tryFaults(t *testing.T, fn manifest.Function, artifact []byte, revocable, others string) {
	fn.Concurrency = 8
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	process.StopConnectionsAging(in)
	for fault := range strings.FieldsSeq(revocable) {
		port := placeOrder(t, in, "before-"+fault)
		process.AwaitReceipts(in, time.Minute)
		expectOwn(t, in, "/"+fault, "ok")
		process.AwaitReceipts(in, time.Minute)
		if placeOrder(t, in, "after-"+fault) != port {
			t.Errorf("%s: the connection was not used again", fault)
		}
		process.AwaitReceipts(in, time.Minute)
	}
	for fault := range strings.FieldsSeq(others) {
		expectOwn(t, in, "/"+fault, "ok")
		process.AwaitReceipts(in, 50*time.Millisecond)
		placeOrder(t, in, "after-"+fault)
	}
	var lanes sync.WaitGroup
	for lane := range fn.Concurrency {
		lanes.Go(func() {
			for fault := range strings.FieldsSeq(revocable + " " + others) {
				in.Invoke(t.Context(), nil, request("POST", "/"+fault, "{}")) // another lane's order may now spoil its own answer
				placeOrder(t, in, fmt.Sprint(lane, "-after-", fault))
			}
		})
	}
	lanes.Wait()
}

// placeOrder returns the port from which it came.
func placeOrder(t *testing.T, in runtime.Instance, name string) string {
	return expectOwn(t, in, "/order-"+name, "/order-"+name+" ")
}

// expectOwn returns the rest of an answer that begins as it should.
func expectOwn(t *testing.T, in runtime.Instance, uri, beginning string) string {
	raw, err := in.Invoke(t.Context(), nil, request("POST", uri, "{}"))
	got, _ := abi.ParseResponse(raw)
	rest, own := strings.CutPrefix(string(got.Body), beginning)
	if !own || strings.Trim(rest, "0123456789") != "" {
		t.Errorf("%s got %d %q, %v", uri, got.Status, got.Body, err)
	}
	return rest
}

func TestReceiptDoesNotMakeUpForAShortBody(t *testing.T) {
	const short = `(HttpServletRequest request, HttpServletResponse response) throws java.io.IOException {
  response.setContentLength(request.getRequestURI().equals("/short") ? 5 : 2);
  response.getOutputStream().print("ok");
  response.flushBuffer();
}`
	check := func(fn manifest.Function, artifact []byte) func(*testing.T) {
		return func(t *testing.T) {
			fn.Deadline, fn.Timeout = time.Second, 3*time.Second
			s := packaged(t, fn, artifact)
			if raw, err := s.replica(s.whole()).Invoke(t.Context(), nil, request("GET", "/short", "")); err == nil {
				t.Errorf("got %q", raw)
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"node": check(inNode(t, `require('http').createServer((request, response) =>
  response.setHeader('Content-Length', request.url === '/short' ? 5 : 2).end('ok')).listen(8080);`)),
		"jetty":  check(inJava(t, strings.Replace(portInJetty, servlet[1:], short[1:], 1), "javax.servlet.http", jettyJars...)),
		"tomcat": check(inJava(t, strings.Replace(portInTomcat, servlet, short, 1), "jakarta.servlet.http", tomcatJars...)),
	})
}

func TestShortBodyInNodeFailsWithoutWaitingForTheTimeout(t *testing.T) {
	t.Parallel()
	fn, artifact := inNode(t, `require('http').createServer({keepAliveTimeout: 0}, (request, response) =>
  response.setHeader('Content-Length', request.url === '/short' ? 5 : 2).end('ok')).listen(8080);`)
	s := packaged(t, fn, artifact)
	if raw, err := s.replica(s.whole()).Invoke(t.Context(), nil, request("GET", "/short", "")); !errors.Is(err, runtime.ErrBadResponse) {
		t.Errorf("got %q, %v", raw, err)
	}
}

func TestFastifySendsReceipts(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Example(t, "checkout-node")
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	process.StopConnectionsAging(in)
	ask(t, in, fn.SampleRequest())
	if process.AwaitReceipts(in, time.Minute); !process.HasReceipt(in) {
		t.Error("no connection can be used again")
	}
}

// Once Jetty reads again it may close the socket, and the JDK can then give its descriptor to another buyer's during a write.
func TestJettySendsItsReceiptBeforeItReadsAgain(t *testing.T) {
	t.Parallel()
	fn, artifact := inJava(t, `var server = new org.eclipse.jetty.server.Server(8080);
var holds = new java.util.concurrent.atomic.AtomicBoolean();
server.getConnectors()[0].addBean(new org.eclipse.jetty.io.Connection.Listener.Adapter() {
  public void onOpened(org.eclipse.jetty.io.Connection next) { while (holds.get()) java.util.concurrent.locks.LockSupport.park(); }
});
server.setHandler(new org.eclipse.jetty.server.handler.AbstractHandler() {
  public void handle(String path, org.eclipse.jetty.server.Request base, HttpServletRequest request, HttpServletResponse response) {
    base.setHandled(true);
    holds.set(path.equals("/hold"));
  }
});
server.start();`, "javax.servlet.http", jettyJars...)
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	process.StopConnectionsAging(in)
	ask(t, in, request("GET", "/hold", ""))
	if process.AwaitReceipts(in, 20*time.Second); !process.HasReceipt(in) {
		t.Error("no receipt came while the next connection was held")
	}
}
