import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLContext;
import org.apache.catalina.startup.Tomcat;

/** Answers with a draw from each generator, as lines of a name and a value. */
public class Numbers extends HttpServlet {
    final Map<String, RandomGenerator> unseeded = Map.of(
            "random", new Random(), "splittable", new SplittableRandom(), "default", RandomGenerator.getDefault(),
            "secure", new SecureRandom(), "sha1prng", SecureRandom.getInstance("SHA1PRNG"), "drbg", SecureRandom.getInstance("DRBG"));
    final List<RandomGenerator> seeded = seeded();
    final SSLContext tls = SSLContext.getInstance("TLS");

    // A clone's folder is a copy. Nothing else tells it that it is one before this thread wakes.
    final FutureTask<String> first = new FutureTask<>(() -> {
        Object made = Files.getAttribute(Path.of("/app"), "unix:ctime");
        for (ThreadLocalRandom.current(); Files.getAttribute(Path.of("/app"), "unix:ctime").equals(made); ) {
            Thread.sleep(20);
        }
        return "math " + Math.random() + "\nlocal " + ThreadLocalRandom.current().nextLong() + "\n";
    });

    Numbers() throws Exception {
        tls.init(null, null, SecureRandom.getInstance("DRBG"));
        new Thread(first).start();
    }

    static List<RandomGenerator> seeded() throws Exception {
        Random later = new Random(), secure = SecureRandom.getInstance("SHA1PRNG");
        later.setSeed(42);
        secure.setSeed(42);
        return List.of(new Random(42), later, secure, new SplittableRandom(42));
    }

    public static void main(String[] args) throws Exception {
        var tomcat = new Tomcat();
        tomcat.setBaseDir("/tmp/tomcat");
        tomcat.getConnector();
        var context = tomcat.addContext("", null);
        Tomcat.addServlet(context, "numbers", new Numbers());
        context.addServletMappingDecoded("/*", "numbers");
        tomcat.start();
        tomcat.getServer().await();
    }

    @Override
    protected void doGet(HttpServletRequest request, HttpServletResponse response) throws IOException {
        try {
            switch (request.getPathInfo()) {
                case "/timer" -> response.getWriter().print(first.get());
                case "/draw" -> response.getWriter().print(draw(request));
                case "/warm" -> { draw(request); response.reset(); }
                default -> { }
            }
        } catch (Exception e) {
            throw new IOException(e);
        }
    }

    synchronized String draw(HttpServletRequest request) throws Exception {
        var engine = tls.createSSLEngine();
        var hello = ByteBuffer.allocate(1 << 16);
        engine.setUseClientMode(true);
        engine.wrap(ByteBuffer.allocate(0), hello);

        var values = new TreeMap<String, Object>(Map.of(
                "sessionID", request.getSession().getId(), "uuid", UUID.randomUUID(), "math", Math.random(),
                "local", ThreadLocalRandom.current().nextLong(), "tls", HexFormat.of().formatHex(hello.array(), 11, 43),
                "newSplittable", new SplittableRandom().nextLong(), "newDefault", RandomGenerator.getDefault().nextLong(),
                "newSha1prng", SecureRandom.getInstance("SHA1PRNG").nextLong(), "newDrbg", SecureRandom.getInstance("DRBG").nextLong(),
                "gaussian", unseeded.get("random").nextGaussian()));
        unseeded.forEach((name, generator) -> values.put(name, generator.nextLong()));
        for (int i = 0; i < seeded.size(); i++) {
            values.put("seeded" + i, seeded.get(i).nextLong());
        }
        var lines = new StringBuilder();
        values.forEach((name, value) -> lines.append(name + " " + value + "\n"));
        return lines.toString();
    }
}
