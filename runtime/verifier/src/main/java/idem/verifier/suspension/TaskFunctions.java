package idem.verifier.suspension;

import idem.verifier.rewrite.Lambdas;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds the lambdas that go to {@code Idem.task} and nowhere else. Only the engine can call those, though their method looks
 * like one that the JDK calls. So a task can be suspended without a look at the stack.
 */
final class TaskFunctions extends SourceInterpreter {
    private final Set<String> handedOver = new HashSet<>();
    private final Set<String> escaped = new HashSet<>();

    private TaskFunctions() {
        super(Opcodes.ASM9);
    }

    /** {@return the internal names of their classes} */
    static Set<String> among(Collection<ProgramMethod> methods) {
        var finder = new TaskFunctions();
        methods.forEach(finder::follow);
        finder.handedOver.removeAll(finder.escaped);
        return finder.handedOver;
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
        note(value, escaped);
        return super.copyOperation(instruction, value);
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
        note(value, escaped);
        return super.unaryOperation(instruction, value);
    }

    @Override
    public SourceValue binaryOperation(AbstractInsnNode instruction, SourceValue first, SourceValue second) {
        note(first, escaped);
        note(second, escaped);
        return super.binaryOperation(instruction, first, second);
    }

    @Override
    public SourceValue ternaryOperation(
            AbstractInsnNode instruction, SourceValue array, SourceValue index, SourceValue value) {
        note(value, escaped);
        return super.ternaryOperation(instruction, array, index, value);
    }

    @Override
    public SourceValue naryOperation(AbstractInsnNode instruction, List<? extends SourceValue> values) {
        for (int i = 0; i < values.size(); i++) {
            note(values.get(i), i == 0 && isTask(instruction) ? handedOver : escaped);
        }
        return super.naryOperation(instruction, values);
    }

    /** Any other way to get at a lambda's class than a plain call of its factory counts as an escape. */
    private void follow(ProgramMethod method) {
        boolean startsTasks = method.calls.stream().anyMatch(TaskFunctions::isTask);
        for (MethodInsnNode call : method.calls) {
            if (Lambdas.isCreation(call) ? !startsTasks : !call.owner.equals(method.owner.name)) {
                escaped.add(call.owner);
            }
        }
        if (startsTasks) {
            try {
                var _ = new Analyzer<>(this).analyze(method.owner.name, method.code);
            } catch (AnalyzerException _) {
                method.calls.forEach(call -> escaped.add(call.owner));
            }
        }
    }

    private static void note(SourceValue value, Set<String> lambdas) {
        for (AbstractInsnNode source : value.insns) {
            if (Lambdas.isCreation(source)) {
                lambdas.add(((MethodInsnNode) source).owner);
            }
        }
    }

    private static boolean isTask(AbstractInsnNode instruction) {
        return instruction instanceof MethodInsnNode call
                && call.owner.equals("idem/api/Idem")
                && call.name.equals("task");
    }
}
