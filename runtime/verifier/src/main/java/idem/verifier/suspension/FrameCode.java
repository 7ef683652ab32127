package idem.verifier.suspension;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The code that saves and loads one site's values: operands from the bottom up, then locals. Saving happens in separate
 * static methods, so that the method itself grows by little more than a load for each local, and can still be inlined.
 * The operands are already in place as the first arguments.
 */
final class FrameCode {
    static final int ADDED_METHOD = Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC;

    /** Begins the name of each saving method. */
    static final String SAVER = "save-frame";

    /** A method's arguments may fill 255 slots, and a value fills up to two. */
    private static final int MAX_ARGUMENTS = 127;

    private record Saver(MethodNode method, List<Value> locals) {}

    private final ClassNode owner;
    private final Site site;
    private final List<Saver> savers = new ArrayList<>();
    /** The operands that are too many to be arguments, as the locals that they are moved to. */
    private final List<Value> spilled = new ArrayList<>();

    /**
     * Adds the site's saving methods to {@code owner}.
     *
     * @param resumePoint the {@link ResumeCopy#name name} of the copy that will load the frame
     * @param spareSlot the first of the locals that are free when a frame is saved
     */
    FrameCode(ClassNode owner, Site site, String resumePoint, int spareSlot) {
        this.owner = owner;
        this.site = site;
        List<Value> operands = site.stack().subList(0, Math.min(site.stack().size(), MAX_ARGUMENTS));
        for (Value operand : site.stack().subList(operands.size(), site.stack().size())) {
            spilled.add(new Value(spareSlot + operand.slot(), operand.verified()));
        }
        List<Value> locals = Stream.concat(spilled.stream(), site.locals().stream())
                .filter(local -> !local.isNull())
                .toList();
        int taken = Math.min(MAX_ARGUMENTS - operands.size(), locals.size());
        var header = new InsnList();
        header.add(new InsnNode(Opcodes.DUP));
        header.add(new LdcInsnNode(resumePoint));
        header.add(new LdcInsnNode(headerOf(site)));
        header.add(Instructions.onContext("beginFrame", "(Ljava/lang/String;J)V"));
        addSaver(header, operands, locals.subList(0, taken));
        for (; taken < locals.size(); taken += MAX_ARGUMENTS) {
            addSaver(new InsnList(), List.of(), locals.subList(taken, Math.min(taken + MAX_ARGUMENTS, locals.size())));
        }
    }

    Site site() {
        return site;
    }

    /** Expects the site's operands, and leaves the stack empty. */
    InsnList save() {
        var code = new InsnList();
        boolean inInterface = (owner.access & Opcodes.ACC_INTERFACE) != 0;
        for (Value operand : spilled.reversed()) {
            code.add(new VarInsnNode(operand.kind().getOpcode(Opcodes.ISTORE), operand.slot()));
        }
        for (Saver saver : savers) {
            for (Value local : saver.locals()) {
                code.add(new VarInsnNode(local.kind().getOpcode(Opcodes.ILOAD), local.slot()));
            }
            MethodNode method = saver.method();
            code.add(new MethodInsnNode(Opcodes.INVOKESTATIC, owner.name, method.name, method.desc, inInterface));
        }
        return code;
    }

    /** Expects an empty stack, and leaves the site's operands. */
    InsnList load(int strandSlot, Hierarchy hierarchy) {
        var code = new InsnList();
        site.stack().forEach(operand -> load(code, operand, strandSlot, hierarchy));
        for (Value local : site.locals()) {
            load(code, local, strandSlot, hierarchy);
            code.add(new VarInsnNode(local.kind().getOpcode(Opcodes.ISTORE), local.slot()));
        }
        return code;
    }

    private static long headerOf(Site site) {
        List<Value> saved = Stream.concat(site.stack().stream(), site.locals().stream())
                .filter(value -> !value.isNull())
                .toList();
        int references = (int) saved.stream()
                .filter(value -> value.kind().getSort() == Type.OBJECT)
                .count();
        return FrameHeader.of(references, saved.size() - references, site.line(), site.number());
    }

    private static void load(InsnList code, Value value, int strandSlot, Hierarchy hierarchy) {
        if (value.isNull()) {
            code.add(new InsnNode(Opcodes.ACONST_NULL));
            return;
        }
        code.add(new VarInsnNode(Opcodes.ALOAD, strandSlot));
        if (value.verified() instanceof String type) {
            code.add(Instructions.onContext("loadReference", "()Ljava/lang/Object;"));
            code.add(Boxing.unbox(Type.getObjectType(type), hierarchy));
        } else {
            code.add(Instructions.onContext("loadWord", "()J"));
            code.add(Boxing.fromWord(value.kind()));
        }
    }

    private void addSaver(InsnList header, List<Value> operands, List<Value> locals) {
        List<Value> arguments = new ArrayList<>(operands);
        arguments.addAll(locals);
        Type[] kinds = arguments.stream().map(Value::kind).toArray(Type[]::new);
        String descriptor = Type.getMethodDescriptor(Type.VOID_TYPE, kinds);
        var method = new MethodNode(ADDED_METHOD, SAVER + owner.methods.size(), descriptor, null, null);
        InsnList code = method.instructions;
        code.add(Instructions.currentContext());
        code.add(header);
        int slot = 0;
        for (Value argument : arguments) {
            if (!argument.isNull()) {
                save(code, argument.kind(), slot);
            }
            slot += argument.kind().getSize();
        }
        code.add(new InsnNode(Opcodes.RETURN));
        owner.methods.add(method);
        savers.add(new Saver(method, locals));
    }

    private static void save(InsnList code, Type kind, int slot) {
        code.add(new InsnNode(Opcodes.DUP));
        code.add(new VarInsnNode(kind.getOpcode(Opcodes.ILOAD), slot));
        if (kind.getSort() == Type.OBJECT) {
            code.add(Instructions.onContext("saveReference", "(Ljava/lang/Object;)V"));
        } else {
            code.add(Boxing.toWord(kind));
            code.add(Instructions.onContext("saveWord", "(J)V"));
        }
    }
}
