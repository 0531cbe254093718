package forktree;

import java.lang.reflect.Method;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Copies a request's id to its answer, so that forktree may keep the connection. In a version of a
 * server that lacks one of these methods nothing is copied, and each request gets a connection of its own.
 */
public final class Echo {
    private static final String ID = "Forktree-Exchange", ECHO = "Forktree-Answers";

    /** Behind a proxy the id would vouch for the proxy's connection, which has answers of its own too. */
    private static final String FORKTREE = "169.254.7.1";

    private static final ClassValue<Map<String, Method>> METHODS = new ClassValue<Map<String, Method>>() {
        @Override
        protected Map<String, Method> computeValue(Class<?> owner) {
            return new ConcurrentHashMap<>();
        }
    };

    public static void tomcat(Object processor) {
        if (FORKTREE.equals(call(call(processor, "getSocketWrapper"), "getRemoteAddr"))) {
            Object request = call(processor, "getRequest");
            set(call(request, "getResponse"), "setHeader", call(request, "getHeader", ID));
        }
    }

    /** Versions 9 to 11. */
    public static void jetty(Object response) {
        Object channel = call(response, "getHttpChannel");
        if (isForktree(call(call(channel, "getEndPoint"), "getRemoteAddress"))) {
            set(call(response, "getHttpFields"), "put", call(call(channel, "getRequest"), "getHeader", ID));
        }
    }

    public static void jdk(Object exchange) {
        if (isForktree(call(exchange, "getRemoteAddress"))) {
            set(call(exchange, "getResponseHeaders"), "set", call(call(exchange, "getRequestHeaders"), "getFirst", ID));
        }
    }

    private static boolean isForktree(Object peer) {
        return peer instanceof InetSocketAddress && FORKTREE.equals(((InetSocketAddress) peer).getHostString());
    }

    private static void set(Object fields, String setter, Object id) {
        if (id != null) {
            call(fields, setter, ECHO, id);
        }
    }

    /** Returns null if the target is null, or the call fails. */
    private static Object call(Object target, String name, Object... strings) {
        if (target == null) {
            return null;
        }
        try {
            Map<String, Method> known = METHODS.get(target.getClass());
            Method method = known.get(name);
            if (method == null) {
                method = find(target.getClass(), name, strings.length);
                known.put(name, method);
            }
            return method.invoke(target, strings);
        } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
            return null;
        }
    }

    /** Returns the nearest declaration that no module keeps closed. */
    private static Method find(Class<?> type, String name, int strings) throws NoSuchMethodException {
        Class<?>[] parameters = new Class<?>[strings];
        Arrays.fill(parameters, String.class);
        for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
            try {
                Method method = owner.getDeclaredMethod(name, parameters);
                method.setAccessible(true);
                return method;
            } catch (NoSuchMethodException | RuntimeException e) {
                // A superclass may declare it.
            }
        }
        return type.getMethod(name, parameters); // an interface's
    }
}
