package idem.verifier.graph;

import idem.api.Idem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * A use of {@link Idem#spawn} or {@link Idem#task}, with the instructions that may have produced each of its arguments. A method reference to
 * it counts as its own producer, since its arguments could be anything.
 *
 * @param types a task has none
 */
record SpawnSite(
        boolean isTask,
        String location,
        List<AbstractInsnNode> types,
        List<AbstractInsnNode> functions,
        List<AbstractInsnNode> arguments) {
    private static final String IDEM = Type.getInternalName(Idem.class);
    private static final String SPAWN = "spawn";
    private static final String TASK = "task";

    static List<SpawnSite> findIn(byte[] classFile, BiPredicate<ClassNode, MethodNode> isReached) {
        ClassNode owner = new ClassNode();
        new ClassReader(classFile).accept(owner, ClassReader.SKIP_FRAMES);
        List<SpawnSite> sites = new ArrayList<>();
        for (MethodNode method : owner.methods) {
            boolean isLive = isReached.test(owner, method);
            for (AbstractInsnNode instruction : method.instructions) {
                if (instruction instanceof MethodInsnNode call && isSpawn(call.owner, call.name)) {
                    // A call that can't be reached has no frame.
                    Frame<SourceValue> frame = frames(owner, method)[method.instructions.indexOf(call)];
                    if (frame != null && isLive) {
                        boolean isTask = call.name.equals(TASK);
                        sites.add(new SpawnSite(
                                isTask,
                                locationOf(owner, call),
                                isTask ? List.of() : producers(method, frame, 3),
                                producers(method, frame, 2),
                                producers(method, frame, 1)));
                    }
                } else if (isLive && instruction instanceof InvokeDynamicInsnNode lambda && refersTo(SPAWN, lambda)) {
                    sites.add(new SpawnSite(false, locationOf(owner, lambda), List.of(lambda), List.of(), List.of()));
                } else if (isLive && instruction instanceof InvokeDynamicInsnNode lambda && refersTo(TASK, lambda)) {
                    sites.add(new SpawnSite(
                            true, locationOf(owner, lambda), List.of(), List.of(new LabelNode()), List.of()));
                }
            }
        }
        return sites;
    }

    private static boolean refersTo(String name, InvokeDynamicInsnNode lambda) {
        return Arrays.stream(lambda.bsmArgs)
                .anyMatch(argument -> argument instanceof Handle handle
                        && handle.getOwner().equals(IDEM)
                        && handle.getName().equals(name));
    }

    static boolean isSpawn(String owner, String name) {
        return owner.equals(IDEM) && (name.equals(SPAWN) || name.equals(TASK));
    }

    static List<AbstractInsnNode> producers(MethodNode method, Frame<SourceValue> frame, int fromTop) {
        Set<AbstractInsnNode> producers = frame.getStack(frame.getStackSize() - fromTop).insns;
        return producers.stream()
                .sorted(Comparator.comparingInt(method.instructions::indexOf))
                .toList();
    }

    static Frame<SourceValue>[] frames(ClassNode owner, MethodNode method) {
        SourceInterpreter throughVariables = new SourceInterpreter(Opcodes.ASM9) {
            @Override
            public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
                return value;
            }

            // A parameter needs a producer, or it would vanish where it merges with a value that has one.
            @Override
            public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
                return new SourceValue(type.getSize(), new LabelNode());
            }
        };
        try {
            return new Analyzer<>(throughVariables).analyze(owner.name, method);
        } catch (AnalyzerException e) {
            throw new LinkageError(owner.name + "." + method.name + ": " + e.getMessage(), e);
        }
    }

    static String locationOf(ClassNode owner, AbstractInsnNode instruction) {
        for (AbstractInsnNode at = instruction; at != null && owner.sourceFile != null; at = at.getPrevious()) {
            if (at instanceof LineNumberNode line) {
                return owner.sourceFile + ":" + line.line;
            }
        }
        return owner.name.replace('/', '.');
    }
}
