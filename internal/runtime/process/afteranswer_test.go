package process_test

import (
	"strconv"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
)

// Each server answers with the number of requests that it has run. At /fail it then ends the connection, once the next one has arrived.
func TestHandlerThatFailsAfterAnsweringCostsTheNextBuyerNothing(t *testing.T) {
	check := func(t *testing.T, fn manifest.Function, artifact []byte) {
		s := packaged(t, fn, artifact)
		in := s.replica(s.whole())
		process.StopConnectionsAging(in)
		before, err := strconv.Atoi(ask(t, in, request("POST", "/fail", "")))
		if got := ask(t, in, request("POST", "/", `{"seats":2}`)); err != nil || got != strconv.Itoa(before+1) {
			t.Errorf("request %d was followed by %q, %v", before, got, err)
		}
	}
	nodeThat := func(fails string) func(*testing.T) {
		return func(t *testing.T) {
			fn, artifact := inNode(t, `let count = 0;
const server = require('http').createServer((request, response) => {
  const number = String(++count);
  setImmediate(() => response.end(number, () => { if (request.url === '/fail') {`+fails+`} }));
}).listen(8080);`)
			check(t, fn, artifact)
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"node, before it reads": nodeThat(`Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 300); request.socket.destroy();`),
		"node, as it runs":      nodeThat(`server.once('request', () => request.socket.remotePort ? request.socket.destroy() : process.exit());`),
		"tomcat": func(t *testing.T) {
			fn, artifact := inJava(t, `var tomcat = new org.apache.catalina.startup.Tomcat();
tomcat.setBaseDir("/tmp");
tomcat.getConnector();
var count = new java.util.concurrent.atomic.AtomicInteger(100);
org.apache.catalina.startup.Tomcat.addServlet(tomcat.addContext("", null), "count", new HttpServlet() {
  protected void service(HttpServletRequest request, HttpServletResponse response) throws java.io.IOException {
    response.setContentLength(3);
    response.getOutputStream().print(count.incrementAndGet());
    response.flushBuffer();
    if (!request.getRequestURI().equals("/fail")) return;
    java.util.concurrent.locks.LockSupport.parkNanos(300_000_000);
    throw new IllegalStateException();
  }}).addMapping("/");
tomcat.start();
tomcat.getServer().await();`, "jakarta.servlet.http", "tomcat10-embed-core", "jakarta-annotation-api")
			check(t, fn, artifact)
		},
	})
}
