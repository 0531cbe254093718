package process_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// cracServer registers as org.crac does: by reflection, with the package that a property names. As Spring
// does, it stops its web server for the checkpoint. A callback throws if the variable THROWS is the entry that it logs.
const cracServer = `import com.sun.net.httpserver.HttpServer;
import java.lang.reflect.Proxy;
import java.util.*;

public class Shop {
    interface Step { void run() throws Exception; }
    static final List<Object> kept = new ArrayList<>();
    static final List<String> log = Collections.synchronizedList(new ArrayList<>());
    static HttpServer server;

    static void register(String name, Step before, Step after) throws Exception {
        String in = System.getProperty("org.crac.Core.Compat") + ".";
        for (String needed : List.of("CheckpointException", "RestoreException")) Class.forName(in + needed);
        Class<?> resource = Class.forName(in + "Resource"), core = Class.forName(in + "Core");
        core.getMethod("checkpointRestore");
        kept.add(Proxy.newProxyInstance(Shop.class.getClassLoader(), new Class<?>[] {resource}, (self, method, arguments) -> {
            String entry = name + "." + method.getName();
            if (entry.equals(System.getenv("THROWS"))) throw new IllegalStateException("no pool", new java.io.IOException("it is busy"));
            log.add(entry);
            (method.getName().equals("beforeCheckpoint") ? before : after).run();
            return null;
        }));
        Object context = core.getMethod("getGlobalContext").invoke(null);
        Class.forName(in + "Context").getMethod("register", resource).invoke(context, kept.get(kept.size() - 1));
    }

    static void serve() throws Exception {
        server = HttpServer.create(new java.net.InetSocketAddress("127.0.0.1", 8080), 0);
        server.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath();
            if (path.endsWith("hook")) log.add(path);
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write((path.equals("/draw") ? String.join(" ", log) : "").getBytes());
            exchange.close();
        });
        server.start();
    }

    public static void main(String[] args) throws Exception {
        var lock = new java.util.concurrent.locks.ReentrantLock();
        register("pool", lock::lock, lock::unlock);
        register("web", () -> server.stop(0), Shop::serve);
        serve();
    }
}`

func deployCrac(t *testing.T, throws string) (*subject, error) {
	testenv.Tool(t, "javac")
	return deploySource(t, "Shop.java", cracServer, "javac Shop.java", []string{"java", "-Xmx32m", "Shop"}, func(fn *manifest.Function) {
		fn.BeforeCheckpoint, fn.AfterClone, fn.Env["THROWS"] = "/before-hook", "/after-hook", throws
	})
}

func TestCracCallbacksRunInOrderBeforeACloneServes(t *testing.T) {
	t.Parallel()
	s := must(deployCrac(t, ""))
	const want = "/before-hook web.beforeCheckpoint pool.beforeCheckpoint pool.afterRestore web.afterRestore /after-hook"
	lazy, _ := s.lazy()
	for _, in := range []runtime.Instance{s.clone(s.whole()), s.clone(lazy.Image)} {
		if got := ask(t, in, drawPath); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// A trial clone starts as any other does.
func TestCracCallbackThatThrowsFailsTheDeployWithItsMessage(t *testing.T) {
	cases := map[string]func(*testing.T){}
	for _, callback := range []string{"beforeCheckpoint", "afterRestore"} {
		cases[callback] = func(t *testing.T) {
			want := callback + " failed: it threw java.lang.IllegalStateException: no pool, caused by java.io.IOException: it is busy"
			if _, err := deployCrac(t, "pool."+callback); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("got %v", err)
			}
		}
	}
	inParallel(t, cases)
}
