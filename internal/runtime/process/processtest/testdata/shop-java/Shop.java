import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

public class Shop {
    static final Queue<byte[]> ballast = new ConcurrentLinkedQueue<>();
    static final Queue<String> receipts = new ConcurrentLinkedQueue<>();
    static volatile String price;

    public static void main(String[] args) throws Exception {
        price = call("/price", null);
        if (System.getenv("OUTBOX") != null) {
            every(3600, () -> call("/refund", ""));
        } else {
            every(1, () -> price = call("/price", null));
        }
        var server = HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(System.getenv("PORT"))), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                serve(exchange);
            } catch (InterruptedException e) {
                throw new IOException(e);
            }
        });
        server.setExecutor(Executors.newCachedThreadPool());
        server.start();
        Runtime.getRuntime().addShutdownHook(new Thread(new FutureTask<>(() -> {
            server.stop(0);
            return call("/receipts", String.join("\n", receipts));
        })));
    }

    static void every(int seconds, Callable<String> work) {
        Executors.newSingleThreadScheduledExecutor().scheduleWithFixedDelay(() -> new FutureTask<>(work).run(), seconds, seconds, TimeUnit.SECONDS);
    }

    static String call(String path, String body) throws IOException {
        var connection = URI.create(System.getenv("BACKEND") + path).toURL().openConnection();
        if (body != null) {
            connection.setDoOutput(true);
            connection.getOutputStream().write(body.getBytes());
        }
        try (var in = connection.getInputStream()) {
            return new String(in.readAllBytes());
        }
    }

    static void serve(HttpExchange exchange) throws IOException, InterruptedException {
        var uri = exchange.getRequestURI();
        var value = uri.getQuery() == null ? "" : uri.getQuery().split("=")[1];
        switch (uri.getPath()) {
            case "/order" -> {
                var bytes = new byte[Integer.parseInt(value) << 20];
                Arrays.fill(bytes, (byte) 1);
                ballast.add(bytes);
                var order = UUID.randomUUID().toString();
                receipts.add(order);
                answer(exchange, 200, order + " " + price);
            }
            case "/quote" -> answer(exchange, 200, price);
            case "/echo" -> answer(exchange, 200, value);
            case "/deny" -> answer(exchange, 401, "");
            case "/last" -> {
                exchange.getResponseHeaders().set("Connection", "close");
                answer(exchange, 200, "bye");
            }
            case "/download" -> {
                try {
                    call("/reset", null);
                    answer(exchange, 200, "whole");
                } catch (IOException e) {
                    answer(exchange, 200, "failed");
                }
            }
            case "/slow" -> answer(exchange, 200, call("/slow", null));
            case "/hang" -> Thread.sleep(Long.MAX_VALUE);
            case "/stream" -> {
                exchange.sendResponseHeaders(200, 0);
                call("/begun", null);
                try {
                    for (var out = exchange.getResponseBody(); ; Thread.sleep(10)) {
                        out.write('.');
                        out.flush();
                    }
                } finally {
                    call("/gone", null);
                }
            }
            default -> answer(exchange, 200, "");
        }
    }

    static void answer(HttpExchange exchange, int status, String text) throws IOException {
        exchange.sendResponseHeaders(status, text.isEmpty() ? -1 : text.length());
        exchange.getResponseBody().write(text.getBytes());
    }
}
