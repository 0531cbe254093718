import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import javax.servlet.http.HttpServletRequest;
import javax.servlet.http.HttpServletResponse;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.handler.AbstractHandler;

/** The checkout's HTTP server. */
public final class Checkout extends AbstractHandler {
    private final Settings settings = new Settings(System.getenv());
    private final Shop shop = new Shop(settings);
    private final String dataVersion = settings.changes.length == 0 ? "" : ",\"data_version\":" + Long.toUnsignedString(settings.version);
    private final SecureRandom random = new SecureRandom();
    private final HttpClient client = settings.paymentsUrl.isEmpty() && settings.callees.isEmpty()
            ? null : HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Calls calls = settings.callees.isEmpty() ? null : new Calls(client, settings.callees);
    private final Payments payments = settings.paymentsUrl.isEmpty() ? null : new Payments(client, settings.paymentsUrl);
    /** Kept so that no compiler can leave the work out. */
    private volatile int computed;

    public static void main(String[] args) throws Exception {
        var checkout = new Checkout();
        var server = new Server(new InetSocketAddress("127.0.0.1", checkout.settings.port));
        server.setHandler(checkout);
        server.start();
    }

    @Override
    public void handle(String path, Request base, HttpServletRequest request, HttpServletResponse response) throws IOException {
        String body;
        try {
            body = switch (path) {
                case "/healthz" -> "{}\n";
                case "/checksum" -> checksum(request);
                case "/refresh" -> refresh(request);
                default -> sell(request, response);
            };
            response.setContentType("application/json");
        } catch (IllegalArgumentException | JsonParseException | Payments.Failure e) {
            response.setStatus(e instanceof Payments.Failure ? HttpServletResponse.SC_BAD_GATEWAY : HttpServletResponse.SC_BAD_REQUEST);
            response.setContentType("text/plain");
            body = e.getMessage() + "\n";
        }
        byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
        response.setContentLength(bytes.length);
        response.getOutputStream().write(bytes);
        base.setHandled(true);
    }

    private String sell(HttpServletRequest request, HttpServletResponse response) throws IOException, Payments.Failure {
        long done = System.nanoTime() + settings.serviceNanos();
        UnaryOperator<String> cart = cart(request);
        long key = whole(cart, "key", 0), quantity = whole(cart, "quantity", 1);
        if (quantity < 1 || quantity > 100) {
            throw new IllegalArgumentException("quantity must be from 1 to 100");
        }
        var id = new byte[16];
        random.nextBytes(id);
        String order = HexFormat.of().formatHex(id);
        Shop.Sale sale = shop.sell(key, (int) quantity);
        String answer = """
                {"order":"%s","key":%s,"quantity":%d,"total_cents":%d,"digest":"%016x","versions":[%s]%s,"receipt":"Order %1$s: %3$d x %s, %4$d cents"}
                """.formatted(order, Long.toUnsignedString(key), quantity, sale.totalCents(), sale.digest(),
                sale.versions().stream().map(Long::toUnsignedString).collect(Collectors.joining(",")), dataVersion, sale.venue());
        compute();
        // This stands for the rest of a checkout's work.
        for (long left; (left = done - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(left);
        }
        String buyer = Objects.requireNonNullElse(request.getHeader("Buyer"), "");
        boolean isSample = "1".equals(request.getHeader("Forktree-Sample"));
        if (calls != null) {
            String asked = "{\"key\":" + Long.toUnsignedString(key) + ",\"quantity\":" + quantity + "}";
            Calls.Result called = calls.callAll(buyer, asked, isSample);
            String ending = ",\"calls\":" + called.replies() + "}\n";
            if (called.failed()) {
                response.setStatus(HttpServletResponse.SC_BAD_GATEWAY);
                return "{\"error\":\"a call failed\"" + ending;
            }
            answer = answer.substring(0, answer.lastIndexOf('}')) + ending;
        }
        if (payments != null) {
            payments.pay(order, buyer, sale.totalCents(), isSample);
        }
        return answer;
    }

    /** Real work on a core: each step needs the one before. */
    private void compute() {
        int x = computed | 1;
        for (long n = 0; n < settings.steps; n++) {
            x = (x ^ x >>> 15) * 0x2c1b3c6d;
        }
        computed = x;
    }

    /** Returns the way to the body's members, or with no body to the query's. */
    private static UnaryOperator<String> cart(HttpServletRequest request) throws IOException {
        JsonElement body = JsonParser.parseString(new String(request.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
        if (body.isJsonNull()) {
            return request::getParameter;
        }
        if (body instanceof JsonObject members) {
            return name -> members.has(name) ? members.get(name).toString() : null;
        }
        throw new IllegalArgumentException("the body must be a JSON object");
    }

    /** Only forktree can send the header. `forktree snapshot --input` brings the list. */
    private String refresh(HttpServletRequest request) throws IOException {
        if (request.getHeader("Forktree-Instance") == null) {
            throw new IllegalArgumentException("this path is not for buyers");
        }
        request.getReader().lines().filter(line -> !line.isBlank()).forEach(shop::reprice);
        return "{}\n";
    }

    private String checksum(HttpServletRequest request) {
        if (request.getParameter("collect") != null) {
            System.gc();
        }
        long from = atMostAll(whole(request::getParameter, "from", 0));
        long end = atMostAll(from + atMostAll(whole(request::getParameter, "count", settings.offers)));
        return "{\"offers\":%d,\"checksum\":\"%016x\"}\n".formatted(end - from, shop.checksum(from, end));
    }

    private long atMostAll(long unsigned) {
        return Long.compareUnsigned(unsigned, settings.offers) < 0 ? unsigned : settings.offers;
    }

    private static long whole(UnaryOperator<String> values, String name, long fallback) {
        String text = values.apply(name);
        try {
            return text == null ? fallback : Long.parseUnsignedLong(text);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(name + " must be a whole number");
        }
    }
}
