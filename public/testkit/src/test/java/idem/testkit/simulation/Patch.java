package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** A change to one method's bytecode. None adds a branch, so the method's stack map stays right. */
public record Patch(String owner, String method, Consumer<MethodNode> change) {
    /** Runs {@code code} at the start of the method. */
    public static Patch prologue(String owner, String method, AbstractInsnNode... code) {
        return new Patch(owner, method, node -> node.instructions.insert(listOf(code)));
    }

    /** Passes the method's {@code long} argument in {@code slot} through {@code hook} of {@link Hooks}. */
    static Patch argument(String owner, String method, int slot, String hook) {
        return prologue(
                owner, method, new VarInsnNode(Opcodes.LLOAD, slot), hook(hook), new VarInsnNode(Opcodes.LSTORE, slot));
    }

    /** Has the method drop its result, and return what {@code code} pushes. */
    public static Patch result(String owner, String method, AbstractInsnNode... code) {
        return new Patch(owner, method, node -> {
            Type type = Type.getReturnType(node.desc);
            forEach(node, instruction -> instruction.getOpcode() == type.getOpcode(Opcodes.IRETURN), instruction -> {
                node.instructions.insertBefore(
                        instruction, new InsnNode(type.getSize() == 2 ? Opcodes.POP2 : Opcodes.POP));
                node.instructions.insertBefore(instruction, listOf(code));
            });
        });
    }

    /** Has a method without a result do nothing. */
    public static Patch emptied(String owner, String method) {
        return new Patch(owner, method, node -> {
            node.instructions = listOf(new InsnNode(Opcodes.RETURN));
            node.tryCatchBlocks.clear();
            node.localVariables = null;
        });
    }

    /** Replaces a small number wherever the method uses it. */
    public static Patch number(String owner, String method, int old, int replacement) {
        return new Patch(
                owner,
                method,
                node -> forEach(
                        node,
                        instruction -> (instruction instanceof IntInsnNode push && push.operand == old)
                                || (instruction instanceof LdcInsnNode load && load.cst.equals(old)),
                        instruction -> node.instructions.set(instruction, new LdcInsnNode(replacement))));
    }

    /** Has the method call {@code hook} of {@link Hooks} in place of {@code callee}, with the receiver first. */
    static Patch call(String owner, String method, String callee, String hook) {
        return new Patch(
                owner,
                method,
                node -> forEach(
                        node,
                        instruction -> instruction instanceof MethodInsnNode call && call.name.equals(callee),
                        instruction -> node.instructions.set(instruction, hook(hook))));
    }

    static MethodInsnNode hook(String name) {
        var hook = Stream.of(Hooks.class.getMethods())
                .filter(method -> method.getName().equals(name))
                .findFirst()
                .orElseThrow();
        return new MethodInsnNode(
                Opcodes.INVOKESTATIC, Type.getInternalName(Hooks.class), name, Type.getMethodDescriptor(hook));
    }

    static VarInsnNode load(int local) {
        return new VarInsnNode(Opcodes.ALOAD, local);
    }

    static FieldInsnNode field(String owner, String name, String type) {
        return new FieldInsnNode(Opcodes.GETFIELD, owner, name, type);
    }

    void applyTo(ClassNode type) {
        List<MethodNode> methods = type.methods.stream()
                .filter(node -> node.name.equals(method) && (node.access & Opcodes.ACC_BRIDGE) == 0)
                .toList();
        assertThat(methods).as("%s.%s, to be patched", owner, method).hasSize(1);
        change.accept(methods.getFirst());
    }

    private static void forEach(
            MethodNode node, Predicate<AbstractInsnNode> chosen, Consumer<AbstractInsnNode> action) {
        List<AbstractInsnNode> instructions =
                Stream.of(node.instructions.toArray()).filter(chosen).toList();
        assertThat(instructions).as("places to patch in %s", node.name).isNotEmpty();
        instructions.forEach(action);
    }

    private static InsnList listOf(AbstractInsnNode... code) {
        var list = new InsnList();
        Stream.of(code).forEach(instruction -> list.add(instruction.clone(Map.of())));
        return list;
    }
}
