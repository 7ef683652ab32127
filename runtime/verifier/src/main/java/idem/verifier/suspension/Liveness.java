package idem.verifier.suspension;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Which locals may still be read. Only those are saved, so that a dead reference keeps no child alive. */
final class Liveness {
    private final InsnList code;
    private final BitSet[] live;
    private final List<List<LabelNode>> handlers = new ArrayList<>();

    Liveness(MethodNode method) {
        code = method.instructions;
        live = new BitSet[code.size()];
        for (int at = 0; at < live.length; at++) {
            live[at] = new BitSet();
            handlers.add(new ArrayList<>());
        }
        for (TryCatchBlockNode block : method.tryCatchBlocks) {
            for (int at = code.indexOf(block.start); at < code.indexOf(block.end); at++) {
                handlers.get(at).add(block.handler);
            }
        }
        boolean changed = true;
        while (changed) {
            changed = false;
            for (int at = live.length - 1; at >= 0; at--) {
                BitSet now = liveBefore(at);
                changed |= !now.equals(live[at]);
                live[at] = now;
            }
        }
    }

    boolean isLiveBefore(int instruction, int slot) {
        return live[instruction].get(slot);
    }

    private BitSet liveBefore(int at) {
        AbstractInsnNode instruction = code.get(at);
        var slots = new BitSet();
        if (Instructions.fallsThrough(instruction) && at + 1 < live.length) {
            slots.or(live[at + 1]);
        }
        for (LabelNode target : Instructions.jumpTargets(instruction)) {
            slots.or(live[code.indexOf(target)]);
        }
        if (instruction instanceof VarInsnNode access) {
            slots.set(access.var, access.getOpcode() < Opcodes.ISTORE);
        } else if (instruction instanceof IincInsnNode step) {
            slots.set(step.var);
        }
        for (LabelNode handler : handlers.get(at)) {
            slots.or(live[code.indexOf(handler)]);
        }
        return slots;
    }
}
