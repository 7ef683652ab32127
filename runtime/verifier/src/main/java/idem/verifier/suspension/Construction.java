package idem.verifier.suspension;

import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * A constructor call with a site among its arguments, as in {@code new Claim(loss.get())}. The JVM lets nothing store an
 * object before its constructor has run, so null stands in for it, and it is allocated once the arguments are known.
 *
 * @param call the index of the constructor call
 * @param receiver the operand that the call initializes
 * @param stack at the call, from the deepest copy of the receiver up
 * @param locals the locals that hold copies of the receiver, as javac makes around a {@code try} in an argument
 */
record Construction(int call, Value receiver, List<Value> stack, List<Value> locals) {
    /** The original {@code new} stays, since it decides when the class is initialized. The JIT drops its object. */
    static void standIn(MethodNode method, AbstractInsnNode allocation) {
        var code = new InsnList();
        code.add(new InsnNode(Opcodes.POP));
        code.add(new InsnNode(Opcodes.ACONST_NULL));
        method.instructions.insert(allocation, code);
    }

    /** @param spare the first of the locals that are free for holding operands */
    void allocateAt(MethodNode method, MethodInsnNode constructor, int spare) {
        var before = new InsnList();
        stack.reversed().forEach(value -> before.add(access(Opcodes.ISTORE, value, spare)));
        before.add(new TypeInsnNode(Opcodes.NEW, constructor.owner));
        before.add(new InsnNode(Opcodes.DUP));
        var after = new InsnList();
        after.add(access(Opcodes.ISTORE, receiver, spare));
        for (Value value : stack) {
            if (value.slot() > receiver.slot()) {
                before.add(access(Opcodes.ILOAD, value, spare));
            } else if (value.slot() < receiver.slot()) {
                after.add(
                        access(Opcodes.ILOAD, value.verified().equals(receiver.verified()) ? receiver : value, spare));
            }
        }
        for (Value local : locals) {
            after.add(access(Opcodes.ILOAD, receiver, spare));
            after.add(new VarInsnNode(Opcodes.ASTORE, local.slot()));
        }
        method.instructions.insertBefore(constructor, before);
        method.instructions.insert(constructor, after);
    }

    private static VarInsnNode access(int intOpcode, Value operand, int spare) {
        return new VarInsnNode(operand.kind().getOpcode(intOpcode), spare + operand.slot());
    }
}
