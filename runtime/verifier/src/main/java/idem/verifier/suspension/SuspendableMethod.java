package idem.verifier.suspension;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Makes two copies of a method. The one under its own name can save its frame but is only ever entered at the top, so its
 * loops keep the shape that the JIT expects. The other is static, and starts by loading a frame and jumping to its site.
 */
final class SuspendableMethod {
    private final ProgramMethod method;
    private final Hierarchy hierarchy;
    private final RewriteSites rewriteSites;
    private final SiteWriter.Slots slots;

    SuspendableMethod(ProgramMethod method, Plan plan, Hierarchy hierarchy) {
        this.method = method;
        this.hierarchy = hierarchy;
        this.rewriteSites = new RewriteSites(method, plan);
        this.slots =
                new SiteWriter.Slots(Math.max(method.code.maxLocals, Type.getArgumentCount(ResumeCopy.DESCRIPTOR)));
    }

    /** Rewrites the method in its class, and returns the methods that now hold its code. */
    List<MethodNode> rewrite() {
        if (rewriteSites.sites().isEmpty()) {
            return List.of(method.code);
        }
        MethodNode copy = copy(method.code.name + '$' + method.owner.methods.size() + ResumeCopy.SUFFIX);
        method.owner.methods.add(copy);
        String resumePoint = ResumeCopy.name(method.owner.name, copy.name, method.sourceFile());
        List<FrameCode> frames = new ArrayList<>();
        rewriteSites.sites().forEach(site -> frames.add(new FrameCode(method.owner, site, resumePoint, slots.spare())));
        writeNormal(frames);
        writeResuming(copy, frames);
        return List.of(method.code, copy);
    }

    private void writeNormal(List<FrameCode> frames) {
        var writer = new SiteWriter(method.code, slots);
        frames.forEach(writer::write);
        writer.removeUnsavable(rewriteSites);
        var entry = new InsnList();
        entry.add(Instructions.currentContext());
        entry.add(new VarInsnNode(Opcodes.ASTORE, slots.context()));
        method.code.instructions.insert(entry);
    }

    private void writeResuming(MethodNode copy, List<FrameCode> frames) {
        var writer = new SiteWriter(copy, slots);
        var loaders = new InsnList();
        var cases = new LabelNode[frames.size()];
        for (FrameCode frame : frames) {
            Site site = frame.site();
            LabelNode landing = site.kind() == Site.Kind.CALL ? writer.addLanding(site, hierarchy) : null;
            LabelNode inFront = writer.write(frame);
            cases[site.number()] = new LabelNode();
            loaders.add(cases[site.number()]);
            loaders.add(frame.load(slots.context(), hierarchy));
            loaders.add(new JumpInsnNode(Opcodes.GOTO, landing != null ? landing : inFront));
        }
        writer.removeUnsavable(rewriteSites);
        writer.boxResults(Type.getReturnType(method.code.desc));
        var entry = new InsnList();
        entry.add(new VarInsnNode(Opcodes.ALOAD, 0));
        entry.add(new VarInsnNode(Opcodes.ASTORE, slots.context()));
        entry.add(new VarInsnNode(Opcodes.ILOAD, 1));
        entry.add(new TableSwitchInsnNode(0, cases.length - 1, cases[0], cases));
        entry.add(loaders);
        copy.instructions.insert(entry);
    }

    /** Keeps every instruction at its index, since that is how the survey names it. */
    private MethodNode copy(String name) {
        var copy = new MethodNode(FrameCode.ADDED_METHOD, name, ResumeCopy.DESCRIPTOR, null, null);
        Map<LabelNode, LabelNode> labels = new HashMap<>();
        for (AbstractInsnNode instruction : method.code.instructions) {
            if (instruction instanceof LabelNode label) {
                labels.put(label, new LabelNode());
            }
        }
        method.code.instructions.forEach(instruction -> copy.instructions.add(instruction.clone(labels)));
        for (TryCatchBlockNode block : method.code.tryCatchBlocks) {
            copy.tryCatchBlocks.add(new TryCatchBlockNode(
                    labels.get(block.start), labels.get(block.end), labels.get(block.handler), block.type));
        }
        return copy;
    }
}
