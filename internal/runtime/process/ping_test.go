package process_test

import (
	"crypto/tls"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testenv"
)

// As with node-redis's pingInterval.
const pingingNode = `let session;
(function open() {
  session = require('tls').connect({ host: 'localhost', port: %s, rejectUnauthorized: false }).resume();
  session.on('error', () => {}).on('close', open);
})();
const command = (name) => new Promise((answered) => session.once('data', answered).write('*1\r\n$4\r\n' + name + '\r\n'));
setInterval(() => command('PING').then(() => %s), 3600e3);
command('INFO').then(() => require('http').createServer(async (q, r) => r.end(q.url === '/ping' ? await command('PING') : '')).listen(8080));`

func TestNodesPingUnderTLSNeedsNoExcuse(t *testing.T) {
	testenv.Tool(t, "node")
	deploy := func(t *testing.T, afterThePing string) (*subject, error) {
		certified := httptest.NewTLSServer(nil)
		certified.Close()
		listener := must(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: certified.TLS.Certificates}))
		t.Cleanup(func() { listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go func() {
					defer conn.Close()
					for _, err := conn.Read(make([]byte, 99)); err == nil; _, err = conn.Read(make([]byte, 99)) {
						conn.Write([]byte("the host"))
					}
				}()
			}
		}()
		_, port, _ := strings.Cut(listener.Addr().String(), ":")
		return deploySource(t, "app.js", fmt.Sprintf(pingingNode, port, afterThePing), "", []string{"node", "app.js"}, func(fn *manifest.Function) {
			fn.AllowHosts = []string{"localhost:" + port}
		})
	}
	inParallel(t, map[string]func(*testing.T){
		"alone": func(t *testing.T) {
			s, err := deploy(t, "null")
			if err != nil {
				t.Fatal(err)
			} else if got := ask(t, s.clone(s.whole()), request("GET", "/ping", "")); got != "the host" {
				t.Errorf("a real clone's ping was answered with %q", got)
			}
		},
		"before another command": func(t *testing.T) {
			if _, err := deploy(t, "command('INCR')"); !strings.Contains(fmt.Sprint(err), "background_hosts: [") {
				t.Errorf("the deploy ended with %v", err)
			}
		},
	})
}
