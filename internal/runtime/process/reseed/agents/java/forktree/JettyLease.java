package forktree;

import static forktree.Reflect.call;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.channels.ClosedChannelException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * One request's use of an EndPoint of Jetty 9. Jetty's objects for that request, and so its handler, have only a view,
 * which acts as a closed EndPoint once the socket has gone to the next request's.
 */
public final class JettyLease implements InvocationHandler {
    private static final String PLAIN = "org.eclipse.jetty.io.SocketChannelEndPoint", PLAIN_BASE = "org.eclipse.jetty.io.ChannelEndPoint";
    private static final Set<String> ACTS = new HashSet<>(Arrays.asList("fill", "flush", "write", "shutdownOutput", "close", "onClose"));

    public final Object endPoint;

    // The lease's own lock guards these.
    private Object successor, id;
    private int acting; // calls under way that can touch the socket
    private boolean revoked, exposed;

    private JettyLease(Object endPoint) {
        this.endPoint = endPoint;
    }

    /** Returns the EndPoint itself unless it is a plain one of version 9. */
    public static Object viewOf(Object endPoint) {
        Class<?> type = endPoint.getClass();
        if (!type.getName().equals(PLAIN) || !type.getSuperclass().getName().equals(PLAIN_BASE)) {
            return endPoint;
        }
        Class<?> abstractEndPoint = type.getSuperclass().getSuperclass();
        return Proxy.newProxyInstance(type.getClassLoader(), abstractEndPoint.getInterfaces(), new JettyLease(endPoint));
    }

    /** Returns null for what is no view. */
    public static JettyLease of(Object view) {
        Object handler = view instanceof Proxy ? Proxy.getInvocationHandler(view) : null;
        return handler instanceof JettyLease ? (JettyLease) handler : null;
    }

    /** Has the switch to that connection revoke the view. */
    public synchronized void endWith(Object connection, Object requestId) {
        successor = connection;
        id = requestId;
    }

    @Override
    public Object invoke(Object view, Method method, Object[] arguments) throws Throwable {
        String name = method.getName();
        if (name.equals("equals")) {
            return view == arguments[0];
        }
        if ((name.equals("upgrade") || name.equals("setConnection")) && isSuccessor(arguments[0])) {
            // The successor has yet to read. Once it does it may close the socket, and the JDK may then
            // give the descriptor to another connection while a write is under way.
            Echo.writeReceipt(call(endPoint, "getTransport"), revoke());
            return forward(method, arguments);
        }
        int acts = ACTS.contains(name) ? 1 : 0;
        if (!enter(acts, name.equals("getTransport"))) {
            return actClosed(method, arguments);
        }
        try {
            return forward(method, arguments);
        } finally {
            leave(acts);
        }
    }

    private Object forward(Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(endPoint, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    private synchronized boolean isSuccessor(Object connection) {
        return connection != null && connection == successor;
    }

    /** Returns the id if a receipt is due, which it is once at most. */
    private synchronized Object revoke() {
        boolean due = !revoked && !exposed && acting == 0;
        revoked = true;
        return due ? id : null;
    }

    private synchronized boolean enter(int acts, boolean exposes) {
        if (!revoked) {
            acting += acts;
            exposed |= exposes;
        }
        return !revoked;
    }

    private synchronized void leave(int acts) {
        acting -= acts;
    }

    private Object actClosed(Method method, Object[] arguments) throws Exception {
        switch (method.getName()) {
            case "getLocalAddress":
            case "getRemoteAddress":
            case "getCreatedTimeStamp":
            case "getIdleTimeout":
            case "hashCode":
            case "toString":
                return method.invoke(endPoint, arguments);
            case "isInputShutdown":
            case "isOutputShutdown":
                return true;
            case "fill":
                return -1;
            case "flush":
                throw new ClosedChannelException();
            case "write":
            case "fillInterested":
                return call(arguments[0], "failed", new ClosedChannelException());
            default:
                return method.getReturnType() == boolean.class ? false : null;
        }
    }
}
