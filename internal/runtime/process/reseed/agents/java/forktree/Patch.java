package forktree;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Adds a field to a class file, and a few instructions to the start or end of some methods. The JDK has no library for
 * that in every version, and one of ours could clash with the server's. Methods are named as in "next(I)I".
 */
final class Patch {
    static final String FIELD = "forktree$generation";

    private static final int WATCH = 0, SEED = 1, CALL = 2, FILTER = 3, ECHO = 4, ECHO_AFTER = 5, ECHO_ARGUMENT = 6;
    private static final int LCONST_1 = 0x0a, ALOAD_0 = 0x2a, ALOAD_2 = 0x2c, ASTORE_2 = 0x4d, LRETURN = 0xad, RETURN = 0xb1,
            GETFIELD = 0xb4, PUTFIELD = 0xb5, INVOKESTATIC = 0xb8, CHECKCAST = 0xc0;
    private static final int UTF8 = 1, LONG = 5, DOUBLE = 6, CLASS = 7, FIELDREF = 9, METHODREF = 10, NAME_AND_TYPE = 12;
    /** The bytes that follow each tag in the constant pool. */
    private static final int[] CONSTANT_SIZES = {0, 0, 0, 4, 4, 8, 8, 2, 2, 4, 4, 4, 4, 0, 0, 3, 2, 4, 4, 2, 2};
    private static final int PRIVATE_TRANSIENT_SYNTHETIC = 0x1082;

    private final Map<String, Integer> edits = new HashMap<>();
    private final Map<String, String> callees = new HashMap<>();

    private String owner = "forktree/Generators"; // of the callees
    private boolean verified;
    private ByteBuffer in;
    private String[] texts;
    private final Out pool = new Out();
    private int constants, field;

    /** Sets the field to 1 at the method's end. */
    Patch watchAfter(String method) {
        return edit(method, WATCH, null);
    }

    /** At the end, passes the field through a method of Generators. */
    Patch seedAfter(String method, String callee) {
        return edit(method, SEED, callee);
    }

    /** Passes the object and the field to a method of Generators. */
    Patch callBefore(String method, String callee) {
        return edit(method, CALL, callee);
    }

    /** Passes the object to a method of Echo. */
    Patch echoBefore(String method, String callee) {
        return echo(method, ECHO, callee);
    }

    /** Does the same before the method's last return. */
    Patch echoAfter(String method, String callee) {
        return echo(method, ECHO_AFTER, callee);
    }

    /** Passes the second argument through a method of Echo. Both arguments must be objects. */
    Patch echoSecondArgument(String method, String callee) {
        return echo(method, ECHO_ARGUMENT, callee);
    }

    private Patch echo(String method, int kind, String callee) {
        owner = "forktree/Echo";
        return edit(method, kind, callee);
    }

    /** Passes the result, a long, through a method of Generators. */
    Patch filterResult(String method, String callee) {
        return edit(method, FILTER, callee);
    }

    /** Says that the JVM will verify the class, as it does all but its own. */
    Patch verified() {
        verified = true;
        return this;
    }

    private Patch edit(String method, int kind, String callee) {
        edits.put(method, kind);
        callees.put(method, callee);
        return this;
    }

    byte[] apply(byte[] original) throws IOException {
        in = ByteBuffer.wrap(original);
        byte[] magicAndVersion = take(8);
        readPool();
        Out body = new Out();
        int flags = u2(), self = u2(), parent = u2(), interfaces = u2();
        body.u2(flags, self, parent, interfaces).write(take(2 * interfaces));

        int name = text(FIELD), type = text("J"), fields = u2();
        field = constant(FIELDREF, self, constant(NAME_AND_TYPE, name, type));
        boolean needsField = !Arrays.asList(FILTER, ECHO, ECHO_AFTER, ECHO_ARGUMENT).containsAll(edits.values());
        copyMembers(body.u2(needsField ? fields + 1 : fields), fields);
        if (needsField) {
            body.u2(PRIVATE_TRANSIENT_SYNTHETIC, name, type, 0);
        }
        int methods = u2();
        copyMembers(body.u2(methods), methods);
        body.write(take(in.remaining()));
        if (!edits.isEmpty()) {
            throw new IOException("there is no " + edits.keySet());
        }

        Out whole = new Out();
        whole.write(magicAndVersion);
        whole.u2(constants).write(pool.bytes());
        whole.write(body.bytes());
        return whole.bytes();
    }

    private void readPool() throws IOException {
        texts = new String[constants = u2()];
        int start = in.position();
        for (int i = 1; i < constants; i++) {
            int tag = in.get();
            texts[i] = new String(take(tag == UTF8 ? u2() : CONSTANT_SIZES[tag]), StandardCharsets.ISO_8859_1);
            if (tag == LONG || tag == DOUBLE) {
                i++;
            }
        }
        pool.write(in.array(), start, in.position() - start);
    }

    private void copyMembers(Out out, int count) throws IOException {
        while (count-- > 0) {
            int flags = u2(), name = u2(), type = u2(), attributes = u2();
            String member = texts[name] + texts[type];
            for (out.u2(flags, name, type, attributes); attributes > 0; attributes--) {
                int kind = u2(), size = in.getInt();
                out.u2(kind).sized(texts[kind].equals("Code") && edits.containsKey(member) ? editCode(member) : take(size));
            }
        }
    }

    private byte[] editCode(String method) throws IOException {
        int kind = edits.remove(method), stack = u2(), locals = u2();
        byte[] code = take(in.getInt());
        Out edited = new Out(), out = new Out();
        int shift = 0, last = code[code.length - 1] & 0xff;
        if (kind == CALL) { // eight bytes, which keeps switches aligned
            edited.u1(ALOAD_0, ALOAD_0, GETFIELD).u2(field).u1(INVOKESTATIC).u2(callee(method, "(Ljava/lang/Object;J)V"));
            shift = edited.size();
            edited.write(code);
        } else if (kind == ECHO) { // and so do four
            edited.u1(ALOAD_0, INVOKESTATIC).u2(callee(method, "(Ljava/lang/Object;)V"));
            shift = edited.size();
            edited.write(code);
        } else if (kind == ECHO_ARGUMENT) {
            String type = method.split(";")[1].substring(1);
            edited.u1(ALOAD_2, INVOKESTATIC).u2(callee(method, "(Ljava/lang/Object;)Ljava/lang/Object;"));
            edited.u1(CHECKCAST).u2(constant(CLASS, text(type))).u1(ASTORE_2);
            shift = edited.size();
            edited.write(code);
        } else if (last == (kind == FILTER ? LRETURN : RETURN)) { // a jump to the return now lands on what precedes it
            edited.write(code, 0, code.length - 1);
            if (kind == FILTER) {
                edited.u1(INVOKESTATIC).u2(callee(method, "(J)J"));
            } else if (kind == ECHO_AFTER) {
                edited.u1(ALOAD_0, INVOKESTATIC).u2(callee(method, "(Ljava/lang/Object;)V"));
            } else if (kind == WATCH) {
                edited.u1(ALOAD_0, LCONST_1, PUTFIELD).u2(field);
            } else {
                edited.u1(ALOAD_0, ALOAD_0, GETFIELD).u2(field).u1(INVOKESTATIC).u2(callee(method, "(J)J")).u1(PUTFIELD).u2(field);
            }
            edited.u1(last);
        } else {
            throw new IOException(method + " does not end with a return");
        }
        out.u2(stack + 4, locals).sized(edited.bytes());
        int handlers = u2();
        for (out.u2(handlers); handlers > 0; handlers--) {
            out.u2(u2() + shift, u2() + shift, u2() + shift, u2());
        }
        // Line numbers and the like are dropped. The verifier's frames are kept.
        Out kept = new Out();
        for (int attributes = u2(); attributes > 0; attributes--) {
            int name = u2();
            byte[] content = take(in.getInt());
            if (texts[name].equals("StackMapTable")) {
                if (verified && shift > 0 && mayPointAtNew(content, code)) {
                    throw new IOException(method + " has frames that cannot be shifted");
                }
                kept.u2(name).sized(shiftFrames(ByteBuffer.wrap(content), shift));
            }
        }
        out.u2(kept.size() > 0 ? 1 : 0).write(kept.bytes());
        return out.bytes();
    }

    /** A frame names an object that awaits its constructor by the offset of the instruction that made it. */
    private static boolean mayPointAtNew(byte[] frames, byte[] code) {
        final int uninitialized = 8, newObject = 0xbb;
        for (int i = 0; i + 2 < frames.length; i++) {
            int offset = ByteBuffer.wrap(frames).getChar(i + 1);
            if (frames[i] == uninitialized && offset < code.length && (code[offset] & 0xff) == newObject) {
                return true;
            }
        }
        return false;
    }

    /** Each frame's offset counts from the one before, so only the first changes. It gets the long form. */
    private static byte[] shiftFrames(ByteBuffer frames, int shift) throws IOException {
        Out out = new Out().u2(frames.getChar());
        int type = frames.get() & 0xff;
        if (type < 128) {
            out.u1(type < 64 ? 251 : 247).u2(type % 64 + shift);
        } else {
            out.u1(type).u2(frames.getChar() + shift);
        }
        out.write(frames.array(), frames.position(), frames.remaining());
        return out.bytes();
    }

    private int callee(String method, String type) throws IOException {
        return constant(METHODREF, constant(CLASS, text(owner)), constant(NAME_AND_TYPE, text(callees.get(method)), text(type)));
    }

    private int text(String text) throws IOException {
        pool.u1(UTF8).writeUTF(text);
        return constants++;
    }

    private int constant(int tag, int... others) throws IOException {
        pool.u1(tag).u2(others);
        return constants++;
    }

    private int u2() {
        return in.getChar();
    }

    private byte[] take(int size) {
        byte[] bytes = new byte[size];
        in.get(bytes);
        return bytes;
    }

    private static final class Out extends DataOutputStream {
        Out() {
            super(new ByteArrayOutputStream());
        }

        Out u1(int... values) throws IOException {
            for (int value : values) {
                writeByte(value);
            }
            return this;
        }

        Out u2(int... values) throws IOException {
            for (int value : values) {
                writeShort(value);
            }
            return this;
        }

        void sized(byte[] content) throws IOException {
            writeInt(content.length);
            write(content);
        }

        byte[] bytes() {
            return ((ByteArrayOutputStream) out).toByteArray();
        }
    }
}
