package forktree;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** Reads from a class file which field each line sets, since a server need not come with its source. */
final class Assignments {
    private static final int UTF8 = 1, LONG = 5, DOUBLE = 6, FIELDREF = 9, PUTSTATIC = 0xb3, PUTFIELD = 0xb5;
    private static final Map<String, Assignments> CLASSES = new HashMap<>();

    private final Map<Integer, String> fields = new HashMap<>();
    private int[] tags;
    private Object[] pool;

    /** Returns " name =", or nothing. The caller holds the lock of IDs. */
    static String at(StackTraceElement frame) {
        Assignments found = CLASSES.get(frame.getClassName());
        if (found == null) {
            CLASSES.put(frame.getClassName(), found = new Assignments());
            try (InputStream file = Thread.currentThread().getContextClassLoader().getResourceAsStream(frame.getClassName().replace('.', '/') + ".class")) {
                found.read(new DataInputStream(new BufferedInputStream(file)));
            } catch (IOException | RuntimeException e) {
                // The id then goes by the name of its class.
            }
        }
        String field = found.fields.get(frame.getLineNumber());
        return field == null ? "" : " " + field + " =";
    }

    private void read(DataInputStream in) throws IOException {
        take(in, 8);
        pool = new Object[in.readUnsignedShort()];
        tags = new int[pool.length];
        for (int i = 1; i < pool.length; i += tags[i] == LONG || tags[i] == DOUBLE ? 2 : 1) {
            tags[i] = in.readByte();
            pool[i] = tags[i] == UTF8 ? in.readUTF() : take(in, Patch.CONSTANT_SIZES[tags[i]]);
        }
        take(in, 6);
        take(in, 2 * in.readUnsignedShort());
        for (int fieldsAndMethods = 2; fieldsAndMethods > 0; fieldsAndMethods--) {
            for (int members = in.readUnsignedShort(); members > 0; members--) {
                take(in, 6);
                readAttributes(in, null);
            }
        }
    }

    private void readAttributes(DataInputStream in, ByteBuffer code) throws IOException {
        for (int attributes = in.readUnsignedShort(); attributes > 0; attributes--) {
            Object kind = pool[in.readUnsignedShort()];
            int size = in.readInt();
            if (kind.equals("Code")) {
                take(in, 4);
                ByteBuffer instructions = take(in, in.readInt());
                take(in, 8 * in.readUnsignedShort());
                readAttributes(in, instructions);
            } else if (kind.equals("LineNumberTable")) {
                readLines(take(in, size), code);
            } else {
                take(in, size);
            }
        }
    }

    /** It does not decode instructions: an operand is hardly ever followed by the number of a field. */
    private void readLines(ByteBuffer table, ByteBuffer code) {
        for (int entry = 2; entry < table.limit(); entry += 4) {
            int end = entry + 4 < table.limit() ? table.getChar(entry + 4) : code.limit();
            for (int at = table.getChar(entry); at + 2 < end; at++) {
                int operation = code.get(at) & 0xff, operand = code.getChar(at + 1);
                if ((operation == PUTSTATIC || operation == PUTFIELD) && operand < tags.length && tags[operand] == FIELDREF) {
                    ByteBuffer nameAndType = (ByteBuffer) pool[((ByteBuffer) pool[operand]).getChar(2)];
                    fields.putIfAbsent((int) table.getChar(entry + 2), (String) pool[nameAndType.getChar(0)]);
                }
            }
        }
    }

    private static ByteBuffer take(DataInputStream in, int size) throws IOException {
        byte[] bytes = new byte[size];
        in.readFully(bytes);
        return ByteBuffer.wrap(bytes);
    }
}
