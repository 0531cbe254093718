package forktree;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Reaches into servers that the agent was not compiled against. It is public, since another loader may have loaded its caller. */
public final class Reflect extends ClassValue<Reflect.Members> {
    public static final class Members {
        final Map<String, Method> methods = new ConcurrentHashMap<>();
        final Map<String, Field> fields = new ConcurrentHashMap<>();
    }

    private static final Reflect KNOWN = new Reflect();

    @Override
    protected Members computeValue(Class<?> owner) {
        return new Members();
    }

    /** Returns null if the target is null, or has no such field. */
    public static Object field(Object target, String name) {
        try {
            return target == null ? null : fieldOf(target, name).get(target);
        } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
            return null;
        }
    }

    /** Does nothing if the target is null, or has no such field. */
    public static void setField(Object target, String name, Object value) {
        try {
            if (target != null) {
                fieldOf(target, name).set(target, value);
            }
        } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
            // It is another version.
        }
    }

    private static Field fieldOf(Object target, String name) throws NoSuchFieldException {
        Map<String, Field> known = KNOWN.get(target.getClass()).fields;
        Field field = known.get(name);
        if (field == null) {
            field = findField(target.getClass(), name);
            known.put(name, field);
        }
        return field;
    }

    private static Field findField(Class<?> type, String name) throws NoSuchFieldException {
        for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
            for (Field field : owner.getDeclaredFields()) {
                if (field.getName().equals(name)) {
                    field.setAccessible(true);
                    return field;
                }
            }
        }
        throw new NoSuchFieldException(name);
    }

    /** Returns null if the target is null, or the call fails. */
    public static Object call(Object target, String name, Object... arguments) {
        if (target == null) {
            return null;
        }
        try {
            Map<String, Method> known = KNOWN.get(target.getClass()).methods;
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
