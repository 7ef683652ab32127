package idem.verifier.suspension;

import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Writes the sites into one copy of a method. The code that saves a frame goes at the very end, outside every
 * {@code try}, and simply returns, so no {@code finally} block runs.
 */
final class SiteWriter {
    /** The locals that are added above a method's own: the context, a leaf's operand, then spare ones. */
    record Slots(int context) {
        int leafOperand() {
            return context + 1;
        }

        int spare() {
            return context + 2;
        }
    }

    private final MethodNode method;
    private final AbstractInsnNode[] original;
    private final Slots slots;

    /** @param method a copy that is still as the survey saw it */
    SiteWriter(MethodNode method, Slots slots) {
        this.method = method;
        this.original = method.instructions.toArray();
        this.slots = slots;
    }

    /** Writes a site's test and the code that saves it, and returns where a poll or leaf resumes. */
    LabelNode write(FrameCode frame) {
        Site site = frame.site();
        AbstractInsnNode at = original[site.instruction()];
        var save = new LabelNode();
        var poll = new LabelNode();
        var resume = new LabelNode();
        var before = new InsnList();
        method.instructions.add(save);
        if (site.kind() == Site.Kind.POLL) {
            if (site.counter() != null) {
                before.add(site.counter().skipUnlessDue(nextTurn(site, (JumpInsnNode) at, poll, resume)));
            }
            before.add(poll);
            before.add(test("poll", save));
        } else {
            method.instructions.insert(at, test("suspending", save));
            int resultSlots = resultOf(site).getSize();
            if (resultSlots > 0) {
                method.instructions.add(new InsnNode(resultSlots == 1 ? Opcodes.POP : Opcodes.POP2));
            }
        }
        before.add(resume);
        if (site.kernel() != null && site.counter() == null) {
            before.add(site.kernel().write(slots, null, poll));
        }
        if (site.kind() == Site.Kind.LEAF) {
            keepOperand(before);
            method.instructions.add(new VarInsnNode(Opcodes.ALOAD, slots.leafOperand()));
        }
        method.instructions.insertBefore(at, before);
        method.instructions.add(frame.save());
        method.instructions.add(Boxing.returnDummy(Type.getReturnType(method.desc)));
        // A loop that is entered anywhere but at its head runs at half the speed.
        return site.counter() != null ? ((JumpInsnNode) at).label : resume;
    }

    /**
     * Adds where a call resumes, and returns it. That is beside the call, under the same handlers, so that they catch what
     * the callee threw. It must be added before the site is {@link #write written}.
     */
    LabelNode addLanding(Site call, Hierarchy hierarchy) {
        var landing = new LabelNode();
        var join = new LabelNode();
        var code = new InsnList();
        code.add(new JumpInsnNode(Opcodes.GOTO, join));
        code.add(landing);
        code.add(onContext("calleeOutcome", "()Ljava/lang/Object;"));
        code.add(Boxing.unbox(resultOf(call), hierarchy));
        code.add(join);
        method.instructions.insert(original[call.instruction()], code);
        return landing;
    }

    /** Removes what a saved frame could not hold: objects not yet constructed, and locks. */
    void removeUnsavable(RewriteSites rewriteSites) {
        for (int allocation : rewriteSites.interruptedAllocations()) {
            Construction.standIn(method, original[allocation]);
        }
        for (Construction construction : rewriteSites.constructions()) {
            construction.allocateAt(method, (MethodInsnNode) original[construction.call()], slots.spare());
        }
        // Objects share no mutable data, so all that a program can see of a lock is its test for null.
        for (AbstractInsnNode at : original) {
            if (at.getOpcode() == Opcodes.MONITORENTER) {
                method.instructions.insertBefore(
                        at,
                        new MethodInsnNode(Opcodes.INVOKEVIRTUAL, Hierarchy.OBJECT, "getClass", "()Ljava/lang/Class;"));
            }
            if (at.getOpcode() == Opcodes.MONITORENTER || at.getOpcode() == Opcodes.MONITOREXIT) {
                method.instructions.set(at, new InsnNode(Opcodes.POP));
            }
        }
    }

    /** Makes every return of the original code give an object. */
    void boxResults(Type result) {
        for (AbstractInsnNode at : original) {
            if (Instructions.isReturn(at)) {
                method.instructions.insertBefore(at, Boxing.box(result));
                method.instructions.set(at, new InsnNode(Opcodes.ARETURN));
            }
        }
    }

    /**
     * {@return where a counted loop goes on from a turn without a poll} If it has a kernel, that is called only as the loop
     * is entered or resumed, and after each poll.
     */
    private LabelNode nextTurn(Site site, JumpInsnNode back, LabelNode poll, LabelNode usual) {
        if (site.kernel() == null) {
            return usual;
        }
        var scalar = new LabelNode();
        InsnList call = site.kernel().write(slots, site.counter(), poll);
        call.add(scalar);
        method.instructions.insertBefore(Instructions.executable(back.label), call);
        return scalar;
    }

    private void keepOperand(InsnList code) {
        code.add(new InsnNode(Opcodes.DUP));
        code.add(new VarInsnNode(Opcodes.ASTORE, slots.leafOperand()));
    }

    private Type resultOf(Site call) {
        return Type.getReturnType(((MethodInsnNode) original[call.instruction()]).desc);
    }

    private InsnList test(String question, LabelNode ifTrue) {
        InsnList code = onContext(question, "()Z");
        code.add(new JumpInsnNode(Opcodes.IFNE, ifTrue));
        return code;
    }

    private InsnList onContext(String name, String descriptor) {
        var code = new InsnList();
        code.add(new VarInsnNode(Opcodes.ALOAD, slots.context()));
        code.add(Instructions.onContext(name, descriptor));
        return code;
    }
}
