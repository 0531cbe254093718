import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** The environment's settings. ../../checkout/README.md says what each variable means. */
final class Settings {
    /** An offer's seal and terms together. */
    static final int DETAIL_BYTES = 2048;
    /** The standard normal's 99th percentile. */
    private static final double Z99 = 2.326347874;
    /** How many steps of computing count as a millisecond of COMPUTE_MS. */
    private static final int STEPS_PER_MILLI = 700_000;

    final int port, offers, showOffers, randomWords, sealWords, lookups, writes;
    final long seed, version, steps;
    /** The offers in a million that each of the latest versions changed. */
    final long[] changes;
    final String paymentsUrl;
    final List<URI> callees;
    private final double meanMillis, sigma;

    Settings(Map<String, String> env) {
        port = (int) number(env, "PORT", 8080);
        int heapMB = (int) number(env, "HEAP_MB", 600);
        double randomShare = number(env, "INCOMPRESSIBLE", 0.3);
        offers = 470 * Math.max(heapMB - 6, 1);
        showOffers = (int) Math.max(Math.floor(Math.min(number(env, "WORKING_SET", 1), 1) * offers + 0.5), 1);
        randomWords = (int) Math.min(Math.max(Math.floor(randomShare * 275 + 0.5), 1), 256);
        // Headers and references are not random, so the seals make up for them.
        double wordsEach = Math.ceil(randomShare * heapMB * (1 << 20) / (offers * 8.0));
        sealWords = (int) Math.min(Math.max(wordsEach, randomWords), DETAIL_BYTES / 8);
        lookups = (int) number(env, "LOOKUPS", 20);
        writes = (int) number(env, "WRITES", 2);
        seed = Long.parseUnsignedLong(env.getOrDefault("DATA_SEED", "1"));
        version = Long.parseUnsignedLong(env.getOrDefault("DATA_VERSION", "1"));
        changes = Arrays.stream(env.getOrDefault("DATA_CHANGES", "").split(" "))
                .filter(field -> !field.isEmpty()).mapToLong(Long::parseUnsignedLong).toArray();
        paymentsUrl = env.getOrDefault("PAYMENTS_URL", "");
        callees = Arrays.stream(env.getOrDefault("CALLS", "").split(" ")).filter(url -> !url.isEmpty()).map(URI::create).toList();
        steps = (long) (number(env, "COMPUTE_MS", 0) * STEPS_PER_MILLI);
        meanMillis = number(env, "SERVICE_MS", 0);
        double p99 = number(env, "SERVICE_P99_MS", 0);
        sigma = p99 > meanMillis && meanMillis > 0 ? Z99 - Math.sqrt(Math.max(Z99 * Z99 - 2 * Math.log(p99 / meanMillis), 0)) : 0;
    }

    private static double number(Map<String, String> env, String name, double fallback) {
        double value = env.containsKey(name) ? Double.parseDouble(env.get(name)) : fallback;
        if (!(value >= 0)) {
            throw new IllegalArgumentException("set " + name + " to a number, 0 or more");
        }
        return value;
    }

    /** Draws how long a checkout takes, from a log-normal. */
    long serviceNanos() {
        double factor = sigma == 0 ? 1 : Math.exp(sigma * ThreadLocalRandom.current().nextGaussian() - sigma * sigma / 2);
        return (long) (meanMillis * factor * 1e6);
    }
}
