package forktree;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * In a parent that may call hosts, notes where the program's own code makes a UUID, and says on a signal which of those
 * it still holds. Its own code is the package of its method main, and those below. See ids.go.
 */
final class IDs {
    static final File WATCHED = new File("/dev/forktree/ids");
    private static final int MOST_FRAMES = 4;
    /** A library for locks is told by a word in the name of its package or class. */
    private static final String LOCKS = ".*([.](red|shed)?(locks?|leases?|leader|election)[.]|(Lock|Lease|Mutex|Semaphore|Leader|Election)s?(?![a-z])).*";

    /** Each costs a stack trace. */
    private static volatile int looks = 1000;
    private static String ownPackage;
    /** The first half of the one id of each site, inverted so that no search finds it here, or null if it has made more. */
    private static final Map<String, Long> MADE = new HashMap<>();

    static UUID made(UUID id) {
        if (looks > 0) {
            try {
                note(id);
            } catch (Exception | LinkageError e) {
                // No note is worth the program's call.
            }
        }
        return id;
    }

    private static synchronized void note(UUID id) throws IOException, ReflectiveOperationException {
        looks = WATCHED.exists() ? looks - 1 : 0;
        StackTraceElement[] stack = new Throwable().getStackTrace();
        findOwnPackage(stack);
        final int caller = 4; // after note, both methods made, and randomUUID
        List<String> frames = new ArrayList<>();
        boolean counts = looks > 0 && caller < stack.length && (isOwn(stack[caller]) || stack[caller].getClassName().matches(LOCKS));
        for (int i = caller; counts && i < stack.length && frames.size() < MOST_FRAMES; i++) {
            if (i == caller || isOwn(stack[i])) {
                frames.add(stack[i].getClassName() + ":" + stack[i].getLineNumber() + Assignments.at(stack[i]));
            }
        }
        String site = String.join("\t", frames);
        boolean known = MADE.containsKey(site);
        if (frames.isEmpty() || known && MADE.get(site) == null) {
            return;
        }
        MADE.put(site, known ? null : (Long) ~id.getMostSignificantBits());
        write("/tmp/.forktree-ids", pid() + "\tid\t" + site + "\n");
        if (MADE.size() == 1 && !known) {
            awaitSignal();
        }
    }

    /** The program begins with its main, or with that class's initializer. */
    private static void findOwnPackage(StackTraceElement[] stack) {
        int i = stack.length - 1;
        while (i > 0 && stack[i].getClassName().matches("(java|jdk|sun|com[.]sun|org[.]springframework[.]boot[.]loader)[.].*")) {
            i--;
        }
        String name = stack[i].getClassName();
        if (ownPackage == null && Thread.currentThread().getName().equals("main") && stack[i].getMethodName().matches("main|<clinit>")) {
            ownPackage = name.substring(0, name.lastIndexOf('.') + 1);
        }
    }

    private static boolean isOwn(StackTraceElement frame) {
        String name = frame.getClassName();
        return ownPackage != null && (ownPackage.isEmpty() ? name.indexOf('.') < 0 : name.startsWith(ownPackage));
    }

    /** It is by reflection, since the compiler hides these classes. The kernel never sends that signal. */
    private static void awaitSignal() throws ReflectiveOperationException {
        Class<?> signal = Class.forName("sun.misc.Signal"), handler = Class.forName("sun.misc.SignalHandler");
        Object reporter = Proxy.newProxyInstance(ClassLoader.getSystemClassLoader(), new Class<?>[] {handler},
                (self, method, arguments) -> method.getName().equals("handle") ? report() : null);
        signal.getMethod("handle", signal, handler).invoke(null, signal.getConstructor(String.class).newInstance("STKFLT"), reporter);
    }

    /** A dump of the heap has only what can still be reached. An id is there as a UUID's number, or as text. */
    private static synchronized Object report() throws Exception {
        File dump = new File("/tmp/.forktree-" + pid() + ".hprof");
        ManagementFactory.getPlatformMXBean(com.sun.management.HotSpotDiagnosticMXBean.class).dumpHeap(dump.getPath(), true);
        StringBuilder kept = new StringBuilder();
        for (Map.Entry<String, Long> made : MADE.entrySet()) {
            if (made.getValue() != null) {
                String start = String.format("%08x", ~made.getValue() >>> 32);
                if (holds(dump, ~made.getValue(), ByteBuffer.wrap(start.getBytes(StandardCharsets.US_ASCII)).getLong())) {
                    kept.append(start).append('\t').append(made.getKey()).append('\n');
                }
            }
        }
        dump.delete();
        write("/tmp/.forktree-kept-" + pid(), kept + "end\n");
        return null;
    }

    private static boolean holds(File file, long number, long text) throws IOException {
        try (InputStream in = new FileInputStream(file)) {
            byte[] part = new byte[1 << 16];
            long last = 0;
            for (int size; (size = in.read(part)) > 0; ) {
                for (int i = 0; i < size; i++) {
                    if ((last = last << 8 | part[i] & 0xff) == number || last == text) {
                        return true;
                    }
                }
            }
            return false;
        }
    }

    private static String pid() throws IOException {
        return new File("/proc/self").getCanonicalFile().getName();
    }

    private static void write(String name, String text) throws IOException {
        try (FileOutputStream file = new FileOutputStream(name, true)) {
            file.write(text.getBytes(StandardCharsets.UTF_8));
        }
    }
}
