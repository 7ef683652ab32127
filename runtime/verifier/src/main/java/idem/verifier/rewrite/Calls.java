package idem.verifier.rewrite;

import static idem.verifier.rewrite.Substitutes.RUNTIME;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Rewrites the calls in one method. No rewrite adds a branch, so the method's stack map frames stay valid. */
final class Calls {
    static final Map<String, String> REPLACED_CLASSES = Map.ofEntries(
            Map.entry("java/util/HashMap", RUNTIME + "StableMap"),
            Map.entry("java/util/LinkedHashMap", RUNTIME + "StableMap"),
            Map.entry("java/util/HashSet", RUNTIME + "StableSet"),
            Map.entry("java/util/LinkedHashSet", RUNTIME + "StableSet"),
            Map.entry("java/util/TreeMap", RUNTIME + "StableTreeMap"),
            Map.entry("java/util/TreeSet", RUNTIME + "StableTreeSet"),
            Map.entry("java/util/PriorityQueue", RUNTIME + "StableQueue"),
            Map.entry("java/io/PrintWriter", RUNTIME + "PortablePrintWriter"),
            Map.entry("java/util/regex/PatternSyntaxException", RUNTIME + "BadPatternException"),
            Map.entry("java/lang/ArrayIndexOutOfBoundsException", RUNTIME + "OwnExceptions$BadIndex"),
            Map.entry("java/lang/ArrayStoreException", RUNTIME + "OwnExceptions$BadStore"),
            Map.entry("java/lang/ClassCastException", RUNTIME + "OwnExceptions$BadCast"),
            Map.entry("java/lang/NullPointerException", RUNTIME + "OwnExceptions$NullPointer"),
            Map.entry("java/lang/ArithmeticException", RUNTIME + "OwnExceptions$Arithmetic"));
    static final String HASH = "(Ljava/lang/Object;)I";
    static final String TEXT = "(Ljava/lang/Object;)Ljava/lang/String;";

    private static final String BASE_STREAM = "java/util/stream/BaseStream";
    private static final Set<String> PRINT_THEIR_LAST_ARGUMENT = Set.of(
            "java/lang/StringBuilder.append",
            "java/lang/StringBuilder.insert",
            "java/lang/StringBuffer.append",
            "java/lang/StringBuffer.insert");
    private static final Set<String> USE_THE_DEFAULT_CHARSET = Set.of(
            "java/lang/String.getBytes()[B",
            "java/lang/String.<init>([B)V",
            "java/lang/String.<init>([BII)V",
            "java/io/InputStreamReader.<init>(Ljava/io/InputStream;)V",
            "java/io/OutputStreamWriter.<init>(Ljava/io/OutputStream;)V",
            "java/util/Scanner.<init>(Ljava/io/InputStream;)V");

    private final Hierarchy hierarchy;
    private final MethodNode method;

    Calls(Hierarchy hierarchy, MethodNode method) {
        this.hierarchy = hierarchy;
        this.method = method;
    }

    void rewrite(MethodInsnNode call) {
        Method called = hierarchy.resolve(call);
        if (called == null) {
            return;
        }
        String member = called.owner().name + "." + call.name;
        if (takesAStack(call) && call.getNext().getOpcode() != Opcodes.ATHROW) {
            passOnReceiver(call);
        }
        boolean isHash = call.name.equals("hashCode") && call.desc.equals("()I");
        boolean isText = call.name.equals("toString") && call.desc.equals("()Ljava/lang/String;");
        if ((isHash || isText) && called.isVirtual()) {
            rewriteObjectMethod(called, call, isHash);
        } else if (call.name.equals("<init>") && REPLACED_CLASSES.containsKey(call.owner)) {
            call.owner = REPLACED_CLASSES.get(call.owner);
        } else if (member.equals("java/util/Set.of") || member.equals("java/util/Map.of")) {
            if (!call.desc.startsWith("([")) {
                packArguments(call);
            }
            String name = member.equals("java/util/Set.of") ? "setOf" : "mapOf";
            Substitutes.redirect(call, RUNTIME + "Ordered", name, "([Ljava/lang/Object;)L" + call.owner + ";");
        } else if (PRINT_THEIR_LAST_ARGUMENT.contains(member) && call.desc.contains("Ljava/lang/Object;)")) {
            before(call, Substitutes.runtime("Texts", "of", TEXT));
        } else if ((member + call.desc).equals("java/lang/AssertionError.<init>(Ljava/lang/Object;)V")) {
            before(call, Substitutes.runtime("Texts", "unlessThrown", "(Ljava/lang/Object;)Ljava/lang/Object;"));
        } else if (USE_THE_DEFAULT_CHARSET.contains(member + call.desc)) {
            String charset = "Ljava/nio/charset/Charset;";
            before(call, new FieldInsnNode(Opcodes.GETSTATIC, "java/nio/charset/StandardCharsets", "UTF_8", charset));
            call.desc = call.desc.replace(")", charset + ")");
        } else if (!called.isProgram() && call.name.equals("parallelStream")) {
            // The call stays, since the receiver may override it. It only makes a stream, and runs none of it.
            InsnList sequential = new InsnList();
            sequential.add(
                    new MethodInsnNode(Opcodes.INVOKEINTERFACE, BASE_STREAM, "sequential", "()L" + BASE_STREAM + ";"));
            sequential.add(new TypeInsnNode(Opcodes.CHECKCAST, "java/util/stream/Stream"));
            method.instructions.insert(call, sequential);
        } else if (member.startsWith("java/util/stream/") && call.name.equals("parallel")) {
            call.name = "sequential";
        } else if (member.startsWith("java/util/stream/StreamSupport.")) {
            before(call, new InsnNode(Opcodes.POP));
            before(call, new InsnNode(Opcodes.ICONST_0));
        } else {
            Substitutes.apply(hierarchy, called, call);
        }
    }

    /** Turns each object into text first, which compilers before Java 19 leave to the JDK. */
    void rewriteConcatenation(InvokeDynamicInsnNode site) {
        Type[] parts = Type.getArgumentTypes(site.desc);
        if (Arrays.stream(parts).noneMatch(Calls::needsText)) {
            return;
        }
        int[] slots = spill(site, parts);
        for (int i = 0; i < parts.length; i++) {
            before(site, new VarInsnNode(parts[i].getOpcode(Opcodes.ILOAD), slots[i]));
            if (needsText(parts[i])) {
                before(site, Substitutes.runtime("Texts", "of", TEXT));
                parts[i] = Type.getType(String.class);
            }
        }
        site.desc = Type.getMethodDescriptor(Type.getReturnType(site.desc), parts);
    }

    private boolean takesAStack(MethodInsnNode call) {
        return (call.name.equals("<init>") || (call.name.equals("fillInStackTrace") && call.desc.startsWith("()L")))
                && call.getOpcode() != Opcodes.INVOKESTATIC
                && hierarchy.isSubtype(call.owner, "java/lang/Throwable");
    }

    /** Has {@link idem.verifier.runtime.Exceptions#made} follow the call. */
    private void passOnReceiver(MethodInsnNode call) {
        Type[] arguments = Type.getArgumentTypes(call.desc);
        int[] slots = spill(call, arguments);
        before(call, new InsnNode(Opcodes.DUP));
        for (int i = 0; i < slots.length; i++) {
            before(call, new VarInsnNode(arguments[i].getOpcode(Opcodes.ILOAD), slots[i]));
        }
        method.instructions.insert(call, Substitutes.runtime("Exceptions", "made", "(Ljava/lang/Throwable;)V"));
        if (!call.desc.endsWith(")V")) {
            method.instructions.insert(call, new InsnNode(Opcodes.SWAP));
        }
    }

    private static boolean needsText(Type part) {
        return part.getSort() >= Type.ARRAY && !part.getInternalName().equals("java/lang/String");
    }

    private void rewriteObjectMethod(Method called, MethodInsnNode call, boolean isHash) {
        String owner = RUNTIME + (isHash ? "Hashes" : "Texts");
        String descriptor = isHash ? HASH : TEXT;
        if (call.getOpcode() != Opcodes.INVOKESPECIAL) {
            if (isHash && called.owner().name.equals("java/lang/String")) {
                return;
            }
            Substitutes.redirect(call, owner, isHash ? "hashOf" : "textOf", descriptor);
        } else if (called.isProgram()) {
            return;
        } else if (called.owner().name.equals("java/lang/Enum")) {
            if (isHash) {
                Substitutes.redirect(call, owner, "hashOf", descriptor);
            }
        } else if (StableIdentity.describesContent(called)) {
            Substitutes.redirect(call, owner, "byContent", descriptor);
        } else if (isHash) {
            call.setOpcode(Opcodes.INVOKEINTERFACE);
            call.owner = StableIdentity.MARKER;
            call.name = StableIdentity.IDENTITY;
            call.itf = true;
        }
    }

    private void packArguments(MethodInsnNode call) {
        int[] slots = spill(call, Type.getArgumentTypes(call.desc));
        before(call, new LdcInsnNode(slots.length));
        before(call, new TypeInsnNode(Opcodes.ANEWARRAY, Hierarchy.OBJECT));
        for (int i = 0; i < slots.length; i++) {
            before(call, new InsnNode(Opcodes.DUP));
            before(call, new LdcInsnNode(i));
            before(call, new VarInsnNode(Opcodes.ALOAD, slots[i]));
            before(call, new InsnNode(Opcodes.AASTORE));
        }
    }

    /** Moves a call's arguments from the stack to locals beyond the method's own, and returns their slots. */
    private int[] spill(AbstractInsnNode call, Type[] arguments) {
        int[] slots = new int[arguments.length];
        InsnList stores = new InsnList();
        for (int i = 0, next = method.maxLocals; i < slots.length; next += arguments[i++].getSize()) {
            slots[i] = next;
            stores.insert(new VarInsnNode(arguments[i].getOpcode(Opcodes.ISTORE), next));
        }
        method.instructions.insertBefore(call, stores);
        return slots;
    }

    private void before(AbstractInsnNode call, AbstractInsnNode inserted) {
        method.instructions.insertBefore(call, inserted);
    }
}
