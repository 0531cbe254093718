package forktree.crac;

import java.io.File;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Runs org.crac's callbacks. That library finds this package through the property org.crac.Core.Compat. The node connects
 * once before each checkpoint and once after each restore, and is answered with "+", or with "-" and what was thrown.
 */
public final class Core {
    private static final Context CONTEXT = new Context();
    private static final int MOST_CHARACTERS = 1000;

    private static boolean listening;
    private static final File WARMUP = new File("/etc/forktree-warmup");
    private static volatile boolean over = !WARMUP.exists();

    private static native int listen();

    private static native int accept(int listener);

    private static native void answer(int connection, String text);

    public static Context getGlobalContext() {
        return CONTEXT;
    }

    public static void checkpointRestore() {
        throw new UnsupportedOperationException("forktree takes the checkpoint itself, after the warm-up");
    }

    /** Reports false if no checkpoint is to come. The caller holds the context's lock. */
    static boolean awaitCheckpoint() {
        if (!over && !listening) {
            int listener = listen();
            if (listener < 0) {
                throw new IllegalStateException("forktree cannot open the socket for org.crac's callbacks");
            }
            listening = true;
            awaitNode(listener);
        }
        return !over;
    }

    private static void awaitNode(int listener) {
        start(true, () -> {
            int connection = accept(listener);
            // The callbacks may end every other thread that keeps the JVM running.
            start(false, () -> runCallbacks(listener, connection));
        });
    }

    private static void start(boolean daemon, Runnable task) {
        Thread thread = new Thread(task, "forktree-crac");
        thread.setDaemon(daemon);
        thread.start();
    }

    /** One thread runs both kinds, since a resource may hold a lock from one to the other. */
    private static void runCallbacks(int listener, int connection) {
        over = true;
        List<Resource> resources = CONTEXT.resources();
        answer(connection, outcome(() -> {
            for (int i = resources.size() - 1; i >= 0; i--) {
                resources.get(i).beforeCheckpoint(CONTEXT);
            }
        }));
        int restored = accept(listener);
        over = !WARMUP.exists(); // a refresh restores the parent, and takes another checkpoint
        answer(restored, outcome(() -> {
            for (Resource resource : resources) {
                resource.afterRestore(CONTEXT);
            }
        }));
        if (!over) {
            awaitNode(listener);
        }
    }

    private interface Callbacks {
        void run() throws Exception;
    }

    private static String outcome(Callbacks callbacks) {
        try {
            callbacks.run();
            return "+";
        } catch (Throwable thrown) {
            thrown.printStackTrace();
            StringBuilder text = new StringBuilder("-" + thrown);
            Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
            for (Throwable cause = thrown.getCause(); cause != null && seen.add(cause); cause = cause.getCause()) {
                text.append(", caused by ").append(cause);
            }
            return text.substring(0, Math.min(text.length(), MOST_CHARACTERS));
        }
    }
}
