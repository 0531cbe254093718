package forktree;

import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Patches the JDK's generators as they are loaded, so that they call {@link Generators}. */
public final class Agent implements ClassFileTransformer {
    private static final String RANDOM = "java/util/Random", LOCAL = "java/util/concurrent/ThreadLocalRandom",
            SPLITTABLE = "java/util/SplittableRandom", SHA1PRNG = "sun/security/provider/SecureRandom",
            DRBG = "sun/security/provider/DRBG", NATIVE = "sun/security/provider/NativePRNG$RandomIO",
            DEFAULT = "jdk/random/L32X64MixRandom", DEFAULT_SINCE_23 = "jdk/internal/random/L32X64MixRandom";
    private static final String[] CLASSES = {RANDOM, LOCAL, SPLITTABLE, SHA1PRNG, DRBG, NATIVE, DEFAULT, DEFAULT_SINCE_23};

    private final Map<String, Throwable> outcomes = new HashMap<>(); // null for a class that is patched

    private static native void showActive();

    /** A failure leaves the server running, and its deploy finds that no agent is at work. */
    public static void premain(String options, Instrumentation jvm) {
        if (!"replica".equals(options)) {
            patchGenerators(jvm);
        }
        jvm.addTransformer(new Servers(jvm));
    }

    private static void patchGenerators(Instrumentation jvm) {
        Agent agent = new Agent();
        jvm.addTransformer(agent);
        try {
            Generators.generation();
            for (String name : CLASSES) {
                agent.load(jvm, name);
            }
            if (Generators.inParent()) {
                jvm.addTransformer(new Sessions(jvm));
            }
            showActive();
        } catch (Exception e) {
            System.err.println("forktree: the JDK's random generators cannot be renewed in clones: " + e);
        } finally {
            jvm.removeTransformer(agent); // or every later class would be read twice
        }
    }

    private void load(Instrumentation jvm, String name) throws ReflectiveOperationException {
        Class<?> loaded;
        try {
            loaded = Class.forName(name.replace('/', '.'), false, ClassLoader.getSystemClassLoader());
        } catch (ClassNotFoundException e) {
            return; // not in this version
        }
        if (!outcomes.containsKey(name) || outcomes.get(name) != null) {
            throw new IllegalStateException(name + " is not patched: " + outcomes.getOrDefault(name, null));
        }
        open(jvm, loaded, loaded.getPackage().getName(), Agent.class);
        Generators.study(loaded);
    }

    /** Opens a package of the target's module to that of the reader alone. It is by reflection, since Java 8 has no modules. */
    static void open(Instrumentation jvm, Class<?> target, String name, Class<?> reader) throws ReflectiveOperationException {
        Class<?> module;
        try {
            module = Class.forName("java.lang.Module");
        } catch (ClassNotFoundException e) {
            return;
        }
        Object theirs = Class.class.getMethod("getModule").invoke(target);
        Set<?> ours = Collections.singleton(Class.class.getMethod("getModule").invoke(reader));
        Map<?, ?> none = Collections.emptyMap(), opens = Collections.singletonMap(name, ours);
        Instrumentation.class.getMethod("redefineModule", module, Set.class, Map.class, Map.class, Set.class, Map.class)
                .invoke(jvm, theirs, ours, none, opens, Collections.emptySet(), none);
    }

    @Override
    public byte[] transform(ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] original) {
        try {
            Patch patch = patchFor(name);
            if (patch == null) {
                return null;
            }
            byte[] patched = patch.apply(original);
            outcomes.put(name, null);
            return patched;
        } catch (Exception e) {
            outcomes.put(name, e);
            return null;
        }
    }

    private static Patch patchFor(String name) {
        switch (String.valueOf(name)) {
            case RANDOM:
                return new Patch().watchAfter("<init>()V").seedAfter("<init>(J)V", "seeded").seedAfter("setSeed(J)V", "seeded")
                        .seedAfter("readObject(Ljava/io/ObjectInputStream;)V", "seeded")
                        .callBefore("next(I)I", "random").callBefore("nextGaussian()D", "random");
            case LOCAL:
                return new Patch().filterResult("nextSeed()J", "shift");
            case SPLITTABLE:
                return new Patch().watchAfter("<init>()V").seedAfter("<init>(JJ)V", "seeded").callBefore("nextSeed()J", "plain");
            case DEFAULT:
            case DEFAULT_SINCE_23:
                return new Patch().watchAfter("<init>()V").seedAfter("<init>(IIII)V", "seeded").callBefore("nextInt()I", "plain");
            case SHA1PRNG:
                return new Patch().seedAfter("engineSetSeed([B)V", "supplemented").callBefore("engineNextBytes([B)V", "sha1prng");
            case DRBG:
                return new Patch().callBefore("engineNextBytes([B)V", "drbg")
                        .callBefore("engineNextBytes([BLjava/security/SecureRandomParameters;)V", "drbg");
            case NATIVE:
                return new Patch().callBefore("ensureBufferValid()V", "readAhead");
            default:
                return null;
        }
    }
}
