package forktree;

import java.io.File;
import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Field;
import java.security.ProtectionDomain;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps pools of connections from filling and checking themselves in a trial clone whose timers are due. Under TLS that
 * would look like the program's own work. They still open a connection for whoever asks for one.
 */
final class Pools implements ClassFileTransformer {
    private static final File RESTING = new File("/dev/forktree/pools-rest");
    private static final String CLIENTS = "(org\\.apache\\.commons\\.dbcp2|redis\\.clients|io\\.lettuce|org\\.springframework\\.data\\.redis)\\..*";

    /** The life in which RESTING was last looked for, negative if it was there. */
    private static volatile long looked;

    private final Instrumentation jvm;
    private final long parent = Generators.life();

    Pools(Instrumentation jvm) {
        this.jvm = jvm;
    }

    static boolean rest() {
        long life = Generators.life();
        if (Math.abs(looked) != life) {
            looked = RESTING.exists() ? -life : life;
        }
        return looked < 0;
    }

    /** An executor takes an exception for the end of one task. A pool's own Timer would report it, so that one just waits. */
    static void skipChore(Object task) {
        if (rest() && !tendsOtherObjects(task)) {
            while (Thread.currentThread().getClass().getName().equals("java.util.TimerThread")) {
                LockSupport.park();
            }
            throw new CancellationException();
        }
    }

    /** Commons Pool also keeps a program's own objects, and replacing those may well be a reload. */
    private static boolean tendsOtherObjects(Object task) {
        if (!task.getClass().getName().startsWith("org.apache.commons.pool2.")) {
            return false;
        }
        try {
            Field outer = task.getClass().getDeclaredField("this$0");
            outer.setAccessible(true);
            Object pool = outer.get(task), factory = pool.getClass().getMethod("getFactory").invoke(pool);
            return factory == null || !factory.getClass().getName().matches(CLIENTS);
        } catch (ReflectiveOperationException | RuntimeException e) {
            return true;
        }
    }

    @Override
    public byte[] transform(ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] original) {
        if (Generators.life() != parent) {
            jvm.removeTransformer(this);
            return null;
        }
        try {
            Patch patch = patchFor(name);
            // Not every loader lets its classes see the agent's.
            return patch != null && Class.forName(Generators.class.getName(), false, loader) == Generators.class ? patch.verified().apply(original) : null;
        } catch (IOException | ClassNotFoundException e) {
            return null; // a deploy then takes the pool's calls for the program's
        }
    }

    private static Patch patchFor(String name) {
        switch (String.valueOf(name)) {
            case "com/zaxxer/hikari/HikariConfig":
                return new Patch().filterResult("getMinimumIdle()I", "leastIdle");
            case "com/zaxxer/hikari/pool/HikariPool$KeepaliveTask":
            case "org/apache/commons/pool2/impl/BaseGenericObjectPool$Evictor":
            case "org/apache/tomcat/jdbc/pool/ConnectionPool$PoolCleaner":
            case "com/mchange/v2/resourcepool/BasicResourcePool$CullTask":
            case "com/mchange/v2/resourcepool/BasicResourcePool$CheckIdleResourcesTask":
                return new Patch().callBefore("run()V", "chore");
            case "com/mongodb/internal/session/ServerSessionPool$ServerSessionImpl":
                return new Patch().callBefore("getIdentifier()Lorg/bson/BsonDocument;", "session");
            default:
                return null;
        }
    }
}
