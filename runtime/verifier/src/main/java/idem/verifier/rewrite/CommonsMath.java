package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.runtime.Unavailable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Commons Math seeds generators from the clock where no number is ever drawn with that seed: in each distribution, even
 * one that is only asked for a quantile, and just before it sets the seed that it was given. Here such a generator is
 * left without a seed, and fails if it is drawn from. The result is checked like any other code.
 */
public final class CommonsMath {
    private static final String RANDOM = "org/apache/commons/math3/random/";
    private static final String WELL = RANDOM + "AbstractWell";

    private CommonsMath() {}

    /** Rewrites the method if it seeds such a generator or draws from one. */
    public static void adapt(Method method, Hierarchy hierarchy) {
        MethodNode node = method.node();
        if (!method.owner().name.startsWith(RANDOM)) {
            return;
        }
        switch (Method.shortName(method.owner().name) + "." + node.name + node.desc) {
            case "AbstractWell.setSeed([I)V" -> cutAtTheClock(method, leaveUnseeded());
            case "RandomDataGenerator.initRan()V" -> cutAtTheClock(method, makeUnseeded(method));
            case "JDKRandomGenerator.<init>(I)V" -> seedFirst(node);
            default -> {
                if ((node.name + node.desc).equals("next(I)I") && hierarchy.isSubtype(method.owner().name, WELL)) {
                    node.instructions.insert(requireSeed(method));
                    node.maxStack += Throwing.STACK_WORDS;
                }
            }
        }
    }

    private static void cutAtTheClock(Method method, InsnList ending) {
        for (AbstractInsnNode instruction : method.node().instructions) {
            if (instruction instanceof MethodInsnNode call && call.name.equals("currentTimeMillis")) {
                method.node().instructions.insertBefore(call, ending);
                method.node().maxStack += 2;
                DeadCode.removeFrom(method);
                return;
            }
        }
    }

    /** Its next statement sets the real seed. */
    private static void seedFirst(MethodNode constructor) {
        for (AbstractInsnNode instruction : constructor.instructions) {
            if (instruction instanceof MethodInsnNode call && call.owner.equals("java/util/Random")) {
                constructor.instructions.insertBefore(call, new InsnNode(Opcodes.LCONST_0));
                constructor.maxStack += 2;
                call.desc = "(J)V";
                return;
            }
        }
    }

    /** The stack already holds the owner and the new generator. */
    private static InsnList makeUnseeded(Method method) {
        InsnList code = new InsnList();
        code.add(new MethodInsnNode(Opcodes.INVOKESPECIAL, RANDOM + "Well19937c", "<init>", "()V"));
        code.add(new FieldInsnNode(Opcodes.PUTFIELD, method.owner().name, "rand", "L" + RANDOM + "RandomGenerator;"));
        code.add(new InsnNode(Opcodes.RETURN));
        return code;
    }

    /** A negative index stands for no seed, since seeding sets it to 0. */
    private static InsnList leaveUnseeded() {
        InsnList code = new InsnList();
        code.add(new VarInsnNode(Opcodes.ALOAD, 0));
        code.add(new InsnNode(Opcodes.ICONST_M1));
        code.add(new FieldInsnNode(Opcodes.PUTFIELD, WELL, "index", "I"));
        code.add(new InsnNode(Opcodes.RETURN));
        return code;
    }

    private static InsnList requireSeed(Method method) {
        LabelNode seeded = new LabelNode();
        InsnList code = new InsnList();
        code.add(new VarInsnNode(Opcodes.ALOAD, 0));
        code.add(new FieldInsnNode(Opcodes.GETFIELD, method.owner().name, "index", "I"));
        code.add(new JumpInsnNode(Opcodes.IFGE, seeded));
        code.add(Throwing.error(Unavailable.message(
                "a draw",
                Method.shortName(method.owner().name)
                        + " has no seed: give it one, or give the distribution a generator")));
        code.add(seeded);
        code.add(
                new FrameNode(Opcodes.F_NEW, 2, new Object[] {method.owner().name, Opcodes.INTEGER}, 0, new Object[0]));
        // The method's own first instruction may have a frame too.
        code.add(new InsnNode(Opcodes.NOP));
        return code;
    }
}
