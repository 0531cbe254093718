package forktree;

import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.ProtectionDomain;
import java.util.Map;
import java.util.UUID;

/** Gives a session of MongoDB's driver another id in a clone, or MongoDB would take its writes for retries; see senders.go. */
final class Sessions implements ClassFileTransformer {
    private static final String SESSION = "com/mongodb/internal/session/ServerSessionPool$ServerSessionImpl";

    /** A deploy finds it in the snapshot. */
    private static byte[] note;

    private final Instrumentation jvm;

    Sessions(Instrumentation jvm) {
        this.jvm = jvm;
    }

    @Override
    public byte[] transform(ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] original) {
        if (!Generators.inParent()) {
            jvm.removeTransformer(this);
            return null;
        }
        try {
            // Not every loader lets its classes see the agent's.
            if (SESSION.equals(name) && Class.forName(Generators.class.getName(), false, loader) == Generators.class) {
                return new Patch().callBefore("getIdentifier()Lorg/bson/BsonDocument;", "session").verified().apply(original);
            }
        } catch (IOException | ClassNotFoundException e) {
            // Without the note, a deploy that finds a session refuses it.
        }
        return null;
    }

    /** Marks a session of the parent's, and renews a marked one in a clone. One thread has a session at a time. */
    static void renew(Object session, Map<String, Field> fields, boolean inParent) {
        try {
            byte[] bytes = bytesOf(((Map<?, ?>) fields.get("identifier").get(session)).get("id"));
            if (inParent) {
                note = String.join("\0", "forktree", "renews", "mongodb").getBytes(StandardCharsets.US_ASCII);
            } else {
                UUID id = UUID.randomUUID();
                ByteBuffer.wrap(bytes).putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
            }
            fields.get(Patch.FIELD).setLong(session, inParent ? 1 : 0);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("forktree cannot renew the sessions of this version of MongoDB's driver", e);
        }
    }

    private static byte[] bytesOf(Object binary) throws ReflectiveOperationException {
        return (byte[]) binary.getClass().getMethod("getData").invoke(binary);
    }
}
