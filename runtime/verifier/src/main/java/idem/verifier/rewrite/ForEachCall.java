package idem.verifier.rewrite;

import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * A call that {@link SendingLoops} has found. It is redirected to a new method of its class, all on the call's line:
 *
 * <pre>
 * Iterator rest = source's iterator;
 * if (rest == null) source.forEach(action);
 * else while (rest.hasNext()) action.accept(rest.next());
 * </pre>
 */
public final class ForEachCall {
    private static final String ITERATOR = "java/util/Iterator";
    private static final String ENTRY = "java/util/Map$Entry";
    private static final String OBJECT = "Ljava/lang/Object;";

    private static final int SOURCE = 0;
    private static final int ACTION = 1;
    private static final int REST = 2;

    private final ClassNode host;
    private final MethodInsnNode call;
    private final Source source;
    private final int line;

    enum Source {
        ELEMENTS("java/lang/Iterable", "Consumer", "", OBJECT),
        ENTRIES("java/util/Map", "BiConsumer", "", OBJECT),
        OBJECTS("java/util/stream/Stream", "Consumer", "", OBJECT),
        INTS("java/util/stream/IntStream", "IntConsumer", "Int", "I"),
        LONGS("java/util/stream/LongStream", "LongConsumer", "Long", "J"),
        DOUBLES("java/util/stream/DoubleStream", "DoubleConsumer", "Double", "D");

        final String type;
        final String action;
        private final String iterator;
        private final String next;
        private final String element;

        Source(String type, String action, String primitive, String element) {
            this.type = type;
            this.action = "java/util/function/" + action;
            iterator = primitive.isEmpty() ? ITERATOR : "java/util/PrimitiveIterator$Of" + primitive;
            next = "next" + primitive;
            this.element = element;
        }

        boolean isStream() {
            return this != ELEMENTS && this != ENTRIES;
        }
    }

    ForEachCall(ClassNode host, MethodInsnNode call, Source source, int line) {
        this.host = host;
        this.call = call;
        this.source = source;
        this.line = line;
    }

    /** Call it once the analyses are done, which know what {@code forEach} does. */
    public void makeLoop() {
        int access = Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC;
        var loop = new MethodNode(access, unusedName(), "(L" + call.owner + ";L" + source.action + ";)V", null, null);
        var start = new Label();
        var head = new Label();
        var end = new Label();
        loop.visitLabel(start);
        loop.visitLineNumber(line, start);
        storeIterator(loop);
        loop.visitVarInsn(Opcodes.ALOAD, REST);
        loop.visitJumpInsn(Opcodes.IFNONNULL, head);
        loop.visitVarInsn(Opcodes.ALOAD, SOURCE);
        loop.visitVarInsn(Opcodes.ALOAD, ACTION);
        loop.visitMethodInsn(call.getOpcode(), call.owner, call.name, call.desc, call.itf);
        loop.visitInsn(Opcodes.RETURN);

        place(head, loop);
        loop.visitVarInsn(Opcodes.ALOAD, REST);
        invoke(loop, source.iterator, "hasNext", "()Z");
        loop.visitJumpInsn(Opcodes.IFEQ, end);
        acceptNext(loop);
        loop.visitJumpInsn(Opcodes.GOTO, head);

        place(end, loop);
        loop.visitInsn(Opcodes.RETURN);
        loop.visitMaxs(3, REST + 1);
        host.methods.add(loop);

        call.setOpcode(Opcodes.INVOKESTATIC);
        call.owner = host.name;
        call.name = loop.name;
        call.desc = loop.desc;
        call.itf = (host.access & Opcodes.ACC_INTERFACE) != 0;
    }

    private void storeIterator(MethodNode loop) {
        String iterator = Type.getObjectType(source.iterator).getDescriptor();
        loop.visitVarInsn(Opcodes.ALOAD, SOURCE);
        if (source.isStream()) {
            invoke(loop, source.type, "iterator", "()" + iterator);
        } else {
            String name = source == Source.ENTRIES ? "ofEntries" : "ofElements";
            loop.instructions.add(Substitutes.runtime("Walks", name, "(" + OBJECT + ")" + iterator));
        }
        loop.visitVarInsn(Opcodes.ASTORE, REST);
    }

    private void acceptNext(MethodNode loop) {
        loop.visitVarInsn(Opcodes.ALOAD, ACTION);
        loop.visitVarInsn(Opcodes.ALOAD, REST);
        invoke(loop, source.iterator, source.next, "()" + source.element);
        String arguments = source.element;
        if (source == Source.ENTRIES) {
            loop.visitTypeInsn(Opcodes.CHECKCAST, ENTRY);
            loop.visitInsn(Opcodes.DUP);
            invoke(loop, ENTRY, "getKey", "()" + OBJECT);
            loop.visitInsn(Opcodes.SWAP);
            invoke(loop, ENTRY, "getValue", "()" + OBJECT);
            arguments += OBJECT;
        }
        invoke(loop, source.action, "accept", "(" + arguments + ")V");
    }

    private void place(Label label, MethodNode loop) {
        Object[] locals = {call.owner, source.action, source.iterator};
        loop.visitLabel(label);
        loop.visitFrame(Opcodes.F_NEW, locals.length, locals, 0, new Object[0]);
    }

    private static void invoke(MethodNode loop, String owner, String name, String descriptor) {
        loop.visitMethodInsn(Opcodes.INVOKEINTERFACE, owner, name, descriptor, true);
    }

    private String unusedName() {
        for (int number = host.methods.size(); ; number++) {
            String name = "forEach$" + number;
            if (host.methods.stream().noneMatch(method -> method.name.equals(name))) {
                return name;
            }
        }
    }
}
