package idem.verifier.rewrite;

import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Commons Math's distributions over a sample turn a hash map's order into numbers. Here they get plain Java's order, and a
 * quantile which that order makes wrong is never returned. See {@link idem.verifier.runtime.SampleCounts}.
 */
final class SampleDistributions {
    private static final String REAL = "org/apache/commons/math3/distribution/EnumeratedRealDistribution";
    private static final String WHOLE = "org/apache/commons/math3/distribution/EnumeratedIntegerDistribution";
    private static final String COUNTS = "idem$counts";
    private static final String MAP = "Ljava/util/Map;";

    private SampleDistributions() {}

    static void adapt(ClassNode type) {
        if (type.name.equals(REAL)) {
            int access = Opcodes.ACC_PRIVATE | Opcodes.ACC_FINAL | Opcodes.ACC_SYNTHETIC;
            type.fields.add(new FieldNode(access, COUNTS, MAP, null, null));
        } else if (!type.name.equals(WHOLE)) {
            return;
        }
        for (MethodNode method : type.methods) {
            for (AbstractInsnNode instruction : method.instructions.toArray()) {
                if (method.name.equals("<init>")
                        && instruction instanceof MethodInsnNode call
                        && (call.owner + "." + call.name).equals("java/util/Map.entrySet")) {
                    if (type.name.equals(REAL)) {
                        method.instructions.insertBefore(call, keepCounts());
                    }
                    method.instructions.set(
                            call, Substitutes.runtime("SampleCounts", "inJdkOrder", "(" + MAP + ")Ljava/util/Set;"));
                } else if ((method.name + method.desc).equals("inverseCumulativeProbability(D)D")
                        && instruction.getOpcode() == Opcodes.DRETURN) {
                    method.instructions.insertBefore(instruction, soundQuantile());
                }
            }
        }
    }

    private static InsnList keepCounts() {
        InsnList code = new InsnList();
        code.add(new InsnNode(Opcodes.DUP));
        code.add(new VarInsnNode(Opcodes.ALOAD, 0));
        code.add(new InsnNode(Opcodes.SWAP));
        code.add(new FieldInsnNode(Opcodes.PUTFIELD, REAL, COUNTS, MAP));
        return code;
    }

    private static InsnList soundQuantile() {
        InsnList code = new InsnList();
        code.add(new VarInsnNode(Opcodes.DLOAD, 1));
        code.add(new VarInsnNode(Opcodes.ALOAD, 0));
        code.add(new FieldInsnNode(Opcodes.GETFIELD, REAL, COUNTS, MAP));
        code.add(Substitutes.runtime("SampleCounts", "soundQuantile", "(DD" + MAP + ")D"));
        return code;
    }
}
