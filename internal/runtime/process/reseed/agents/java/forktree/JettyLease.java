package forktree;

import static forktree.Reflect.call;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.channels.ClosedChannelException;

/**
 * One request's use of an EndPoint of Jetty 9. Jetty's objects for that request, and so its handler, have only a view,
 * which acts as a closed EndPoint once the socket has gone to the next request's.
 */
public final class JettyLease implements InvocationHandler {
    private static final String PLAIN = "org.eclipse.jetty.io.SocketChannelEndPoint", PLAIN_BASE = "org.eclipse.jetty.io.ChannelEndPoint";

    public final Object endPoint;

    // The lease's own lock guards these.
    private Object successor, id;
    private int calls; // that are under way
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

    /** Has the switch to that connection revoke the view. The receipt follows when no call is under way. */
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
        if (!enter(name)) {
            return actClosed(method, arguments);
        }
        Object switchedTo = null;
        try {
            Object result = method.invoke(endPoint, arguments);
            switchedTo = name.equals("upgrade") ? arguments[0] : null;
            return result;
        } catch (InvocationTargetException e) {
            throw e.getCause();
        } finally {
            Object due = leave(switchedTo);
            if (due != null) {
                Echo.writeReceipt(call(endPoint, "getTransport"), due);
            }
        }
    }

    private synchronized boolean enter(String name) {
        if (revoked) {
            return false;
        }
        calls++;
        exposed |= name.equals("getTransport");
        return true;
    }

    /** Returns the id if its receipt is now due. */
    private synchronized Object leave(Object switchedTo) {
        revoked |= switchedTo != null && switchedTo == successor;
        return --calls == 0 && revoked && !exposed ? id : null;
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
