package forktree;

import java.io.IOException;
import java.lang.reflect.Method;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

    private static final String JETTY_UPGRADE = "org.eclipse.jetty.server.HttpConnection.UPGRADE";
    private static final Integer SWITCHING = 101;

    private static volatile ClassLoader jettyLoader;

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

    /** Says that the loader's Jetty calls renewJetty and checkJetty. Only version 9 can. */
    public static void renewsJettyOf(ClassLoader loader) {
        jettyLoader = loader;
    }

    public static void jetty(Object response) {
        if (response.getClass().getClassLoader() == jettyLoader) {
            set(call(response, "getHttpFields"), "put", idInJetty(call(response, "getHttpChannel")));
        }
    }

    private static Object idInJetty(Object channel) {
        boolean direct = isForktree(call(call(channel, "getEndPoint"), "getRemoteAddress"));
        return direct ? call(call(channel, "getRequest"), "getHeader", ID) : null;
    }

    /**
     * Jetty has one response object for all of a connection's requests, so what a handler writes late would be part of
     * the next answer. This hands the socket to new objects after each request, by Jetty's own way of switching protocols.
     */
    public static void renewJetty(Object connection) {
        Object channel = call(connection, "getHttpChannel");
        if (idInJetty(channel) == null || Boolean.FALSE.equals(call(call(connection, "getGenerator"), "isPersistent"))) {
            return;
        }
        Object request = call(channel, "getRequest"), response = call(channel, "getResponse");
        Object connector = call(connection, "getConnector"), socket = call(connection, "getEndPoint");
        if (Boolean.TRUE.equals(call(call(request, "getHttpInput"), "consumeAll"))) {
            Object next = call(call(connector, "getDefaultConnectionFactory"), "newConnection", connector, socket);
            call(request, "setAttribute", JETTY_UPGRADE, next);
            call(response, "reopen");
            call(response, "setStatus", SWITCHING);
        }
        if (call(request, "getAttribute", JETTY_UPGRADE) == null || !SWITCHING.equals(call(response, "getStatus"))) {
            call(socket, "close");
        }
    }

    /** Keeps the objects of an earlier request from the socket. */
    public static void checkJetty(Object connection) throws IOException {
        Object current = call(call(connection, "getEndPoint"), "getConnection");
        if (current != connection && connection.getClass().isInstance(current)) {
            throw new IOException("the request has been answered");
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
    private static Object call(Object target, String name, Object... arguments) {
        if (target == null) {
            return null;
        }
        try {
            Map<String, Method> known = METHODS.get(target.getClass());
            Method method = known.get(name);
            if (method == null) {
                method = find(target.getClass(), name, arguments);
                known.put(name, method);
            }
            return method.invoke(target, arguments);
        } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
            return null;
        }
    }

    /** Returns the nearest declaration that no module keeps closed. */
    private static Method find(Class<?> type, String name, Object[] arguments) throws NoSuchMethodException {
        List<Method> all = new ArrayList<>();
        for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
            all.addAll(Arrays.asList(owner.getDeclaredMethods()));
        }
        all.addAll(Arrays.asList(type.getMethods())); // those of interfaces
        for (Method method : all) {
            try {
                if (method.getName().equals(name) && takes(method.getParameterTypes(), arguments)) {
                    method.setAccessible(true);
                    return method;
                }
            } catch (RuntimeException e) {
                // A superclass may declare it too.
            }
        }
        throw new NoSuchMethodException(name);
    }

    private static boolean takes(Class<?>[] parameters, Object[] arguments) {
        boolean all = parameters.length == arguments.length;
        for (int i = 0; all && i < parameters.length; i++) {
            all = (parameters[i] == int.class ? Integer.class : parameters[i]).isInstance(arguments[i]);
        }
        return all;
    }
}
