package process_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

const plainWSGI = `def app(environ, start):
    start("200 OK", [("Content-Length", "0")])
    return []`

const javaWithThreeThreads = `public class Main {
    public static void main(String[] args) throws Exception {
        var server = com.sun.net.httpserver.HttpServer.create(new java.net.InetSocketAddress("127.0.0.1", 8080), 64);
        server.setExecutor(java.util.concurrent.Executors.newFixedThreadPool(3));
        server.createContext("/", exchange -> { exchange.sendResponseHeaders(200, -1); exchange.close(); });
        server.start();
    }
}`

// restlessPython has one worker, and a thread that always computes.
const restlessPython = `import http.server, threading
def spin():
    while True: pass
threading.Thread(target=spin, daemon=True).start()
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self): self.send_response(200); self.send_header("Content-Length", "0"); self.end_headers()
    do_POST = do_GET
http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()`

func TestDeployFindsHowManyRequestsAServerOverlaps(t *testing.T) {
	finds := func(want int, file, source string, command ...string) func(*testing.T) {
		return func(t *testing.T) {
			testenv.Tool(t, command[0])
			fn, _ := processtest.Unruly(t)
			fn.Command, fn.MemoryLimitBytes, fn.Concurrency = command, 512<<20, manifest.AutoConcurrency
			folder := t.TempDir()
			if err := os.WriteFile(filepath.Join(folder, file), []byte(source), 0o644); err != nil {
				t.Fatal(err)
			}
			if got := packaged(t, fn, must(process.Build(t.Context(), folder, fn))).fit().Lanes; got != want {
				t.Errorf("got %d lanes, want %d", got, want)
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"an event loop":             finds(manifest.MostAutoLanes, "app.js", plainNode, "node", "app.js"),
		"one worker":                finds(1, "app.py", plainWSGI, "gunicorn", "-b", "127.0.0.1:8080", "app:app"),
		"three workers":             finds(3, "app.py", plainWSGI, "gunicorn", "-w", "3", "-b", "127.0.0.1:8080", "app:app"),
		"three threads":             finds(3, "Main.java", javaWithThreeThreads, "java", "Main.java"),
		"one that never rests":      finds(1, "app.py", restlessPython, "python3", "app.py"),
		"one that answers too soon": finds(1, "app.pl", plainPerl, "perl", "app.pl"),
		"PHP's own":                 finds(1, "app.php", "<?php header('Content-Length: 0');", "php", "-S", "127.0.0.1:8080", "app.php"),
	})
}

func TestParentIsWarmedUpOnTheLanesThatItHas(t *testing.T) {
	t.Parallel()
	for before, want := range map[string]int{"": manifest.MostAutoLanes, "http.server.ThreadingHTTPServer = http.server.HTTPServer": 1} {
		fn, artifact := unrulyFolder(t, before)
		fn.Concurrency = manifest.AutoConcurrency
		if fit := warm(t, fn, artifact).fit(); fit.Lanes != want || fit.Concurrency > float64(want) {
			t.Errorf("after %q, got %+v, want %d lanes", before, fit, want)
		}
	}
}
