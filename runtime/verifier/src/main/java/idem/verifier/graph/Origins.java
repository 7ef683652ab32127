package idem.verifier.graph;

import idem.verifier.ProgramLoader;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds the instructions that may have made a value, in a program's reachable code as the compiler wrote it. It goes back
 * through casts, parameters, what lambdas capture, fields and results. Members are matched by name and descriptor, so it finds too
 * many rather than too few. Where a value may come from the platform, or from an array or a collection, it stops, and gives the
 * place where it stopped.
 */
public final class Origins {
    /** An instruction in a method. */
    record Place(ClassNode owner, MethodNode method, AbstractInsnNode instruction) {
        Place at(AbstractInsnNode other) {
            return new Place(owner, method, other);
        }

        String location() {
            for (AbstractInsnNode at = instruction; at != null && owner.sourceFile != null; at = at.getPrevious()) {
                if (at instanceof LineNumberNode line) {
                    return owner.sourceFile + ":" + line.line;
                }
            }
            return owner.name.replace('/', '.');
        }
    }

    /** Stands for a parameter, which needs a producer, or it would vanish where it merges with a value that has one. */
    private static final class Parameter extends LabelNode {
        /** Counts the receiver. */
        final int index;

        Parameter(int index) {
            this.index = index;
        }
    }

    private final List<Place> code = new ArrayList<>();
    private final List<ClassNode> classes = new ArrayList<>();
    private final ClassLoader loader;
    private final Map<MethodNode, Frame<SourceValue>[]> frames = new HashMap<>();
    private final Set<Class<?>> platformTypes = new HashSet<>();

    /** Takes the class files of a program that {@code loader} defines. */
    public Origins(List<byte[]> classFiles, BiPredicate<ClassNode, MethodNode> isReached, ClassLoader loader) {
        this.loader = loader;
        for (byte[] classFile : classFiles) {
            ClassNode owner = new ClassNode();
            new ClassReader(classFile).accept(owner, ClassReader.SKIP_FRAMES);
            classes.add(owner);
            for (MethodNode method : owner.methods) {
                boolean isLive = isReached.test(owner, method);
                for (AbstractInsnNode instruction : method.instructions) {
                    var place = new Place(owner, method, instruction);
                    if (isLive) {
                        code.add(place);
                    } else if (instruction instanceof MethodInsnNode call && SpawnSite.isSpawn(call.owner, call.name)) {
                        // This throws if the method is corrupt, which may be why nothing reaches it.
                        var _ = analyze(place);
                    }
                }
            }
        }
    }

    static Class<?> load(Type type, ClassLoader loader) {
        return MethodType.fromMethodDescriptorString("()" + type.getDescriptor(), loader)
                .returnType();
    }

    /** {@return every instruction of the reachable methods} */
    List<Place> code() {
        return code;
    }

    /** {@return what may have produced an operand within its method, which is nothing if that code can't be reached} */
    List<Place> local(Place use, int fromTop) {
        var instructions = use.method.instructions;
        Frame<SourceValue> frame =
                frames.computeIfAbsent(use.method, _ -> analyze(use))[instructions.indexOf(use.instruction)];
        return frame == null
                ? List.of()
                : frame.getStack(frame.getStackSize() - fromTop).insns.stream()
                        .sorted(Comparator.comparingInt(made -> made instanceof Parameter parameter
                                ? -1 - parameter.index
                                : instructions.indexOf(made)))
                        .map(use::at)
                        .toList();
    }

    /** {@return what may have produced an operand anywhere in the program} */
    List<Place> all(Place use, int fromTop) {
        List<Place> found = new ArrayList<>();
        Set<Place> seen = new LinkedHashSet<>(local(use, fromTop));
        Deque<Place> pending = new ArrayDeque<>(seen);
        while (!pending.isEmpty()) {
            Place place = pending.remove();
            List<Place> earlier = before(place);
            if (earlier == null) {
                found.add(place);
            } else {
                earlier.stream().filter(seen::add).forEach(pending::add);
            }
        }
        return found;
    }

    /** Returns null if an instruction makes its value, or gets it from where it can't be followed. */
    private @Nullable List<Place> before(Place place) {
        return switch (place.instruction) {
            case Parameter parameter -> arguments(place, parameter.index);
            case FieldInsnNode read -> stores(read);
            case MethodInsnNode call -> results(call);
            case AbstractInsnNode other -> other.getOpcode() == Opcodes.CHECKCAST ? local(place, 1) : null;
        };
    }

    private @Nullable List<Place> arguments(Place parameter, int index) {
        MethodNode method = parameter.method;
        int receivers = (method.access & Opcodes.ACC_STATIC) == 0 ? 1 : 0;
        boolean isConstructor = method.name.equals("<init>");
        if (index < receivers || (receivers > 0 && !isConstructor && isPlatforms(method.name, method.desc))) {
            return null;
        }
        List<Place> arguments = new ArrayList<>();
        for (Place use : code) {
            if (use.instruction instanceof MethodInsnNode call
                    && call.name.equals(method.name)
                    && call.desc.equals(method.desc)
                    && (call.getOpcode() == Opcodes.INVOKESTATIC) == (receivers == 0)
                    && mayName(call.owner, parameter)) {
                arguments.addAll(local(use, receivers + Type.getArgumentCount(call.desc) - index));
            } else if (use.instruction instanceof InvokeDynamicInsnNode lambda
                    && Arrays.stream(lambda.bsmArgs)
                            .anyMatch(argument -> argument instanceof Handle target
                                    && target.getName().equals(method.name)
                                    && target.getDesc().equals(method.desc)
                                    && (target.getTag() == Opcodes.H_INVOKESTATIC) == (receivers == 0)
                                    && mayName(target.getOwner(), parameter))) {
                // What a lambda captures comes first. Its other arguments are from whoever calls it.
                int fromTop = Type.getArgumentCount(lambda.desc) - (isConstructor ? index - 1 : index);
                if (fromTop < 1) {
                    return null;
                }
                arguments.addAll(local(use, fromTop));
            }
        }
        return arguments;
    }

    /** Says whether a call that names {@code owner} may enter a method. Any class's may, if the method is virtual. */
    private boolean mayName(String owner, Place callee) {
        return callee.method.name.equals("<init>")
                ? owner.equals(callee.owner.name)
                : (callee.method.access & (Opcodes.ACC_STATIC | Opcodes.ACC_PRIVATE)) == 0
                        || areRelated(owner, callee.owner.name);
    }

    private @Nullable List<Place> stores(FieldInsnNode read) {
        if (!isProgram(read.owner)
                || platformTypes()
                        .flatMap(type -> Stream.of(type.getDeclaredFields()))
                        .anyMatch(field -> !Modifier.isPrivate(field.getModifiers())
                                && field.getName().equals(read.name))) {
            return null;
        }
        return code.stream()
                .filter(use -> use.instruction instanceof FieldInsnNode store
                        && store.getOpcode() == read.getOpcode() + 1
                        && store.name.equals(read.name)
                        && store.desc.equals(read.desc)
                        && areRelated(store.owner, read.owner))
                .flatMap(store -> local(store, 1).stream())
                .toList();
    }

    /** A call through an interface may enter a lambda or be a request, so only those of classes are followed. */
    private @Nullable List<Place> results(MethodInsnNode call) {
        if (call.getOpcode() == Opcodes.INVOKEINTERFACE
                || !isProgram(call.owner)
                || isPlatforms(call.name, call.desc)) {
            return null;
        }
        return code.stream()
                .filter(use -> use.instruction.getOpcode() == Opcodes.ARETURN
                        && use.method.name.equals(call.name)
                        && use.method.desc.equals(call.desc))
                .flatMap(exit -> local(exit, 1).stream())
                .toList();
    }

    private boolean isProgram(String name) {
        return classes.stream().anyMatch(type -> type.name.equals(name));
    }

    /** Two classes may name one field if they have one of the program's among the supertypes of both. */
    private boolean areRelated(String first, String second) {
        Class<?> other = load(Type.getObjectType(second), loader);
        return isProgram(first)
                && supertypes(load(Type.getObjectType(first), loader))
                        .anyMatch(
                                type -> type.getClassLoader() instanceof ProgramLoader && type.isAssignableFrom(other));
    }

    /** Says whether some class of the program inherits such a method from the platform, which may then call it or answer for it. */
    private boolean isPlatforms(String name, String descriptor) {
        return platformTypes()
                .flatMap(type -> Stream.of(type.getDeclaredMethods()))
                .anyMatch(method -> method.getName().equals(name)
                        && Type.getMethodDescriptor(method).equals(descriptor));
    }

    private Stream<Class<?>> platformTypes() {
        if (platformTypes.isEmpty()) {
            classes.stream()
                    .flatMap(type -> supertypes(load(Type.getObjectType(type.name), loader)))
                    .filter(type -> !(type.getClassLoader() instanceof ProgramLoader))
                    .forEach(platformTypes::add);
        }
        return platformTypes.stream();
    }

    private static Stream<Class<?>> supertypes(Class<?> type) {
        return Stream.concat(
                Stream.of(type),
                Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
                        .flatMap(Origins::supertypes));
    }

    private static Frame<SourceValue>[] analyze(Place place) {
        SourceInterpreter throughVariables = new SourceInterpreter(Opcodes.ASM9) {
            private int parameters;

            @Override
            public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
                return value;
            }

            @Override
            public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
                return new SourceValue(type.getSize(), new Parameter(parameters++));
            }

            @Override
            public SourceValue newExceptionValue(TryCatchBlockNode block, Frame<SourceValue> frame, Type type) {
                return new SourceValue(1, block.handler);
            }
        };
        try {
            return new Analyzer<>(throughVariables).analyze(place.owner.name, place.method);
        } catch (AnalyzerException e) {
            throw new LinkageError(place.owner.name + "." + place.method.name + ": " + e.getMessage(), e);
        }
    }
}
