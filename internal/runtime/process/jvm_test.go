package process_test

import (
	"testing"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// thresholdServer answers with the lowest threshold for the last compiler that a request has met, and with the present one.
const thresholdServer = `import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.net.httpserver.HttpServer;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;

public class Main {
    static int lowest = Integer.MAX_VALUE;

    public static void main(String[] args) throws Exception {
        HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 8080), 64);
        server.createContext("/", exchange -> {
            int now = Integer.parseInt(vm.getVMOption("Tier4InvocationThreshold").getValue());
            lowest = Math.min(lowest, now);
            byte[] answer = (lowest + " " + now).getBytes();
            exchange.sendResponseHeaders(200, answer.length);
            exchange.getResponseBody().write(answer);
            exchange.close();
        });
        server.start();
    }
}`

func TestJVMIsHurriedInItsWarmUpAndNotInItsClones(t *testing.T) {
	t.Parallel()
	testenv.Tool(t, "javac")
	s, err := deploySource(t, "Main.java", thresholdServer, "javac Main.java", []string{"java", "-XX:Tier4InvocationThreshold=4000", "Main"})
	if err != nil {
		t.Fatal(err)
	}
	if got, want := ask(t, s.clone(s.whole()), drawPath), "500 4000"; got != want {
		t.Errorf("a clone answered %q, want %q", got, want)
	}
}
