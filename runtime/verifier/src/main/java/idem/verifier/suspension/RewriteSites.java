package idem.verifier.suspension;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.AnalyzerAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Walks a suspendable method once, with the types that its own stack map gives, and lists what must be rewritten. */
final class RewriteSites {
    private final List<Site> sites = new ArrayList<>();
    private final List<Construction> constructions = new ArrayList<>();
    private final Map<Object, Integer> allocations = new HashMap<>();
    private final Set<Object> unconstructedAtSites = new HashSet<>();
    private final AnalyzerAdapter frame;
    private final Liveness liveness;
    private int line = -1;

    RewriteSites(ProgramMethod method, Plan plan) {
        MethodNode code = method.code;
        frame = new AnalyzerAdapter(method.owner.name, code.access, code.name, code.desc, null);
        liveness = new Liveness(code);
        int at = 0;
        for (AbstractInsnNode instruction : code.instructions) {
            if (instruction instanceof LineNumberNode number) {
                line = number.line;
            }
            boolean reachable = frame.stack != null;
            if (reachable && plan.polls(method).contains(instruction)) {
                addSite(
                        Site.Kind.POLL,
                        at,
                        0,
                        plan.counterOf(method, instruction),
                        plan.vectorized().callAt(instruction));
            }
            if (reachable && instruction instanceof MethodInsnNode call) {
                addCall(call, at, plan);
            }
            instruction.accept(frame);
            if (reachable && instruction.getOpcode() == Opcodes.NEW) {
                allocations.put(frame.stack.getLast(), at);
            }
            at++;
        }
        code.instructions.resetLabels();
        constructions.removeIf(
                found -> !unconstructedAtSites.contains(found.receiver().verified()));
    }

    List<Site> sites() {
        return sites;
    }

    List<Construction> constructions() {
        return constructions;
    }

    /** {@return the index of each {@code new} whose object is still unconstructed at some site} */
    List<Integer> interruptedAllocations() {
        return unconstructedAtSites.stream().map(allocations::get).toList();
    }

    private void addCall(MethodInsnNode call, int at, Plan plan) {
        int withReceiver = Type.getArgumentsAndReturnSizes(call.desc) >> 2;
        int operandSlots = call.getOpcode() == Opcodes.INVOKESTATIC ? withReceiver - 1 : withReceiver;
        if (call.name.equals("<init>")) {
            addConstruction(at, frame.stack.size() - operandSlots);
        } else if (Instructions.isLeaf(call)) {
            addSite(Site.Kind.LEAF, at, 0, null, null);
        } else if (plan.maySuspend(call)) {
            addSite(Site.Kind.CALL, at, operandSlots, null, null);
        }
    }

    private void addSite(
            Site.Kind kind, int at, int consumedSlots, Loops.@Nullable Counter counter, @Nullable KernelCall kernel) {
        List<Value> stack = Value.of(frame.stack.subList(0, frame.stack.size() - consumedSlots));
        List<Value> locals = Value.of(frame.locals);
        locals.removeIf(local -> !liveness.isLiveBefore(at, local.slot()));
        sites.add(new Site(sites.size(), kind, at, line, stack, locals, counter, kernel));
        for (List<Value> values : List.of(stack, locals)) {
            for (Value value : values) {
                if (value.verified() instanceof Label unconstructed) {
                    unconstructedAtSites.add(unconstructed);
                }
            }
        }
    }

    private void addConstruction(int at, int receiverSlot) {
        Object object = frame.stack.get(receiverSlot);
        List<Value> stack = Value.of(frame.stack);
        int deepest = frame.stack.indexOf(object);
        stack.removeIf(operand -> operand.slot() < deepest);
        List<Value> locals = Value.of(frame.locals);
        locals.removeIf(local -> !local.verified().equals(object));
        constructions.add(new Construction(at, new Value(receiverSlot, object), stack, locals));
    }
}
