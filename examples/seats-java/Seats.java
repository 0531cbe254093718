import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.zip.CRC32;
import javax.servlet.http.HttpServletRequest;
import javax.servlet.http.HttpServletResponse;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.handler.AbstractHandler;

/** Sells seats from a table that takes a while to build. */
public class Seats extends AbstractHandler {
    private final Map<String, Integer> prices = new LinkedHashMap<>();

    public static void main(String[] args) throws Exception {
        var seats = new Seats();
        for (long seat = 0, count = setting("SEATS", 500_000); seat < count; seat++) {
            seats.prices.put("seat-" + seat, (int) (1500 + seat * 7919 % 18500));
        }
        var server = new Server(new InetSocketAddress("127.0.0.1", setting("PORT", 8080)));
        server.setHandler(seats);
        server.start();
    }

    private static int setting(String name, int fallback) {
        return Integer.parseInt(System.getenv().getOrDefault(name, "" + fallback));
    }

    @Override
    public void handle(String path, Request base, HttpServletRequest request, HttpServletResponse response)
            throws IOException {
        String body = switch (path) {
            case "/healthz" -> "{}";
            case "/checksum" -> checksum(request.getParameter("collect") != null);
            default -> path.startsWith("/orders/") ? order(path.substring("/orders/".length())) : null;
        };
        if (body != null) { // otherwise Jetty answers 404
            base.setHandled(true);
            response.setContentType("application/json");
            response.getWriter().println(body);
        }
    }

    private String order(String seat) {
        Integer cents = prices.get("seat-" + seat);
        return cents == null ? null : "{\"order\":\"%s\",\"raffle\":\"%x\",\"seat\":%s,\"cents\":%d}"
                .formatted(UUID.randomUUID(), (long) (Math.random() * (1L << 53)), seat, cents);
    }

    private String checksum(boolean collect) {
        if (collect) {
            System.gc();
        }
        var sum = new CRC32();
        prices.forEach((name, cents) -> sum.update((name + "=" + cents + "\n").getBytes()));
        return "{\"checksum\":\"%x\"}".formatted(sum.getValue());
    }
}
