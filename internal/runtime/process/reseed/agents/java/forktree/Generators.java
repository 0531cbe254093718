package forktree;

import java.io.DataInputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the JDK's patched generators call before a draw. Each passes itself and its field {@link Patch#FIELD}: the generation
 * in which it was last seeded, 1 if it awaits its first renewal, and 0 if it is left alone, as one is that a clone has
 * given a seed. If a renewal fails, so does the draw.
 */
public final class Generators {
    /** Reads as zeros in a new clone. */
    private static final ByteBuffer PAGE = wipedPage();

    private static final ClassValue<Map<String, Field>> FIELDS = new ClassValue<Map<String, Field>>() {
        @Override
        protected Map<String, Field> computeValue(Class<?> owner) {
            Map<String, Field> fields = new LinkedHashMap<>();
            for (Field field : owner.getDeclaredFields()) {
                field.setAccessible(true);
                fields.put(field.getName(), field);
            }
            return fields;
        }
    };

    private static final File WARMUP = new File("/etc/forktree-warmup");

    /** The last generation that began in the parent, which has another after each refresh. */
    private static volatile long parents;

    static {
        generation();
    }

    private static native ByteBuffer wipedPage();

    /** Looks up what a renewal needs, which loads classes. Each clone would otherwise do that during its first request. */
    static void study(Class<?> generator) {
        FIELDS.get(generator);
        generator.getDeclaredMethods();
    }

    public static void session(Object session, long marked) {
        boolean inParent = inParent();
        if (inParent == (marked == 0)) {
            Sessions.renew(session, FIELDS.get(session.getClass()), inParent);
        }
    }

    /** Returns the field of a generator that has just been given a seed. */
    public static long seeded(long before) {
        return inParent() ? parents : 0;
    }

    /** SHA1PRNG adds each seed to those before it. */
    public static long supplemented(long before) {
        return before != 0 ? before : seeded(before);
    }

    static boolean inParent() {
        return generation() == parents;
    }

    private static boolean isDue(long renewed) {
        return renewed != 0 && renewed != generation();
    }

    /** Returns a random number above 1 that stands for this clone. */
    static long generation() {
        long generation = PAGE.getLong(0);
        return generation != 0 ? generation : beginGeneration();
    }

    private static synchronized long beginGeneration() {
        if (PAGE.getLong(0) == 0) {
            long generation = ByteBuffer.wrap(entropy()).getLong() >>> 1 | 2;
            parents = WARMUP.exists() ? generation : parents;
            PAGE.putLong(0, generation);
        }
        return PAGE.getLong(0);
    }

    private static byte[] entropy() {
        try (DataInputStream kernel = new DataInputStream(new FileInputStream("/dev/urandom"))) {
            byte[] bytes = new byte[32];
            kernel.readFully(bytes);
            return bytes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** ThreadLocalRandom scrambles a counter. Each clone counts from another place. */
    public static long shift(long counter) {
        return counter + generation();
    }

    /** A java.util.Random, such as the one behind Math.random. */
    public static void random(Object generator, long renewed) throws ReflectiveOperationException {
        if (isDue(renewed)) {
            Map<String, Field> fields = FIELDS.get(Random.class);
            ((AtomicLong) fields.get("seed").get(generator)).set(ThreadLocalRandom.current().nextLong() >>> 16);
            fields.get("haveNextNextGaussian").setBoolean(generator, false);
            fields.get(Patch.FIELD).setLong(generator, generation());
        }
    }

    /** A generator whose state is its numeric fields that are not final. */
    public static void plain(Object generator, long renewed) throws ReflectiveOperationException {
        if (isDue(renewed)) {
            for (Field field : FIELDS.get(generator.getClass()).values()) {
                if ((field.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) != 0) {
                    continue;
                } else if (field.getType() == long.class) {
                    field.setLong(generator, ThreadLocalRandom.current().nextLong());
                } else if (field.getType() == int.class) {
                    field.setInt(generator, ThreadLocalRandom.current().nextInt());
                }
            }
            set(generator, Patch.FIELD, generation());
        }
    }

    /** One that has no state yet would seed itself from a shared one. */
    public static void sha1prng(Object generator, long renewed) throws ReflectiveOperationException {
        if (isDue(renewed) || renewed == 0 && FIELDS.get(generator.getClass()).get("state").get(generator) == null) {
            set(generator, "remCount", 0);
            addEntropy(generator);
        }
    }

    public static void drbg(Object generator, long renewed) throws ReflectiveOperationException {
        if (renewed != generation()) {
            addEntropy(generator);
        }
    }

    /** The default SecureRandom reads ahead from /dev/urandom. */
    public static void readAhead(Object reader, long renewed) throws ReflectiveOperationException {
        if (renewed != generation()) {
            set(reader, "buffered", 0);
            set(reader, Patch.FIELD, generation());
        }
    }

    private static void addEntropy(Object generator) throws ReflectiveOperationException {
        Method setSeed = generator.getClass().getDeclaredMethod("engineSetSeed", byte[].class);
        setSeed.setAccessible(true);
        set(generator, Patch.FIELD, 1L); // so that this seed is not taken for the program's
        setSeed.invoke(generator, (Object) entropy());
        set(generator, Patch.FIELD, generation());
    }

    private static void set(Object owner, String name, Object value) throws IllegalAccessException {
        FIELDS.get(owner.getClass()).get(name).set(owner, value);
    }
}
