package forktree;

import java.io.DataInputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the JDK's patched generators call before a draw. Each passes itself and its field {@link Patch#FIELD}: the life
 * in which it was last renewed, 1 if it awaits its first renewal, the negative name of a seed that the program gave it in
 * the parent, and otherwise 0. If a renewal fails, so does the draw.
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

    private static final long PARENT = new File("/etc/forktree-warmup").exists() ? life() : 0;
    private static final File RENEWED = new File("/dev/forktree/renewed");
    private static final int MOST_SEEDS = 256, LEAST_SEED = 1 << 16;
    private static final Set<Long> NOTED = new HashSet<>();
    /** Has a value while Random() passes its own seed to Random(long). */
    private static final ThreadLocal<Boolean> UNSEEDED = new ThreadLocal<>();

    private static native ByteBuffer wipedPage();

    public static void session(Object session, long marked) {
        boolean inParent = life() == PARENT;
        if (inParent == (marked == 0)) {
            Sessions.renew(session, FIELDS.get(session.getClass()), inParent);
        }
    }

    public static void unseeded() {
        UNSEEDED.set(true);
    }

    public static long made(long seed) {
        long name = seeded(seed);
        UNSEEDED.set(null);
        return name;
    }

    /** Notes a seed for the deploy, which compares the notes with those of a second start. */
    public static long seeded(long seed) {
        if (life() != PARENT || UNSEEDED.get() != null || seed > -LEAST_SEED && seed < LEAST_SEED) {
            return 0;
        }
        long name = seed * 0x9e3779b97f4a7c15L | Long.MIN_VALUE;
        synchronized (NOTED) {
            if (NOTED.size() < MOST_SEEDS && NOTED.add(name)) {
                try (FileOutputStream notes = new FileOutputStream("/tmp/.forktree-seeds", true)) {
                    notes.write((Long.toHexString(name) + "\n").getBytes(StandardCharsets.US_ASCII));
                } catch (IOException e) {
                    return 0;
                }
            }
        }
        return name;
    }

    /** SHA1PRNG adds each seed to those before it. */
    public static long supplemented(long renewed, byte[] seed) {
        long sum = renewed;
        for (byte b : seed) {
            sum = (sum + b) * 0x100000001b3L;
        }
        return renewed > 0 ? renewed : seeded(sum);
    }

    /** Reports whether a generator is to be renewed now. One whose seed every replica has is left alone from here on. */
    private static boolean isDue(Object generator, Class<?> owner, long renewed) throws ReflectiveOperationException {
        if (renewed >= 0 || life() == PARENT) {
            return renewed > 0 && renewed != life();
        }
        try {
            if (RENEWED.exists() && Files.readAllLines(RENEWED.toPath()).contains(Long.toHexString(renewed))) {
                return true;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        FIELDS.get(owner).get(Patch.FIELD).setLong(generator, 0);
        return false;
    }

    /** Returns a random number above 1 that stands for this clone. */
    static long life() {
        long life = PAGE.getLong(0);
        return life != 0 ? life : beginLife();
    }

    private static synchronized long beginLife() {
        if (PAGE.getLong(0) == 0) {
            PAGE.putLong(0, ByteBuffer.wrap(entropy()).getLong() >>> 1 | 2);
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

    public static int leastIdle(int connections) {
        return Pools.rest() ? 0 : connections;
    }

    public static void chore(Object task, long unused) {
        Pools.skipChore(task);
    }

    public static java.util.UUID made(java.util.UUID id) {
        return IDs.made(id);
    }

    /** ThreadLocalRandom scrambles a counter. Each clone counts from another place. */
    public static long shift(long counter) {
        return counter + life();
    }

    /** A java.util.Random, such as the one behind Math.random. */
    public static void random(Object generator, long renewed) throws ReflectiveOperationException {
        if (isDue(generator, Random.class, renewed)) {
            Map<String, Field> fields = FIELDS.get(Random.class);
            ((AtomicLong) fields.get("seed").get(generator)).set(ThreadLocalRandom.current().nextLong() >>> 16);
            fields.get("haveNextNextGaussian").setBoolean(generator, false);
            fields.get(Patch.FIELD).setLong(generator, life());
        }
    }

    /** A generator whose state is its numeric fields that are not final. */
    public static void plain(Object generator, long renewed) throws ReflectiveOperationException {
        if (isDue(generator, generator.getClass(), renewed)) {
            for (Field field : FIELDS.get(generator.getClass()).values()) {
                if ((field.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) != 0) {
                    continue;
                } else if (field.getType() == long.class) {
                    field.setLong(generator, ThreadLocalRandom.current().nextLong());
                } else if (field.getType() == int.class) {
                    field.setInt(generator, ThreadLocalRandom.current().nextInt());
                }
            }
            set(generator, Patch.FIELD, life());
        }
    }

    /** One that was given a constant before its first draw is meant to repeat. Others would seed themselves from a shared one. */
    public static void sha1prng(Object generator, long renewed) throws ReflectiveOperationException {
        if (isDue(generator, generator.getClass(), renewed) || renewed == 0 && FIELDS.get(generator.getClass()).get("state").get(generator) == null) {
            set(generator, "remCount", 0);
            addEntropy(generator);
        }
    }

    public static void drbg(Object generator, long renewed) throws ReflectiveOperationException {
        if (renewed != life()) {
            addEntropy(generator);
        }
    }

    /** The default SecureRandom reads ahead from /dev/urandom. */
    public static void readAhead(Object reader, long renewed) throws ReflectiveOperationException {
        if (renewed != life()) {
            set(reader, "buffered", 0);
            set(reader, Patch.FIELD, life());
        }
    }

    private static void addEntropy(Object generator) throws ReflectiveOperationException {
        Method setSeed = generator.getClass().getDeclaredMethod("engineSetSeed", byte[].class);
        setSeed.setAccessible(true);
        set(generator, Patch.FIELD, 1L); // so that this seed is not taken for the program's
        setSeed.invoke(generator, (Object) entropy());
        set(generator, Patch.FIELD, life());
    }

    private static void set(Object owner, String name, Object value) throws IllegalAccessException {
        FIELDS.get(owner.getClass()).get(name).set(owner, value);
    }
}
