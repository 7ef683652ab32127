package idem.verifier.suspension;

import idem.verifier.classes.ClassFiles;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import idem.verifier.refusal.RefusedException;
import idem.verifier.rewrite.Entrances;
import idem.verifier.runtime.kernel.ScalarDraws;
import idem.verifier.runtime.kernel.ScalarFunctions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassTooLargeException;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Rewrites a checked program so that its frames can be suspended by the engine's {@code ContinuationContext}. Classes become public and gain
 * private static methods; their fields, supertypes and existing signatures stay as they were.
 *
 * <p>A method that would pass the JVM's limit of 64 KiB is left unable to suspend, unless it may have to wait.
 */
public final class Suspendable {
    /** The classes that generated code calls, and those that the engine generates. */
    private static final Pattern RESERVED_CLASSES = Pattern.compile(
            "idem\\.(engine\\.(calls\\..*|frames\\.(Strand|Dispatcher|Continuation))|verifier\\.Watchdog)|.*-(Stub|Protocol|Cast-?\\d+)");

    private static final Set<String> SCALAR_DRAWS = Set.of(
            "nextBoolean()Z",
            "nextInt()I",
            "nextInt(I)I",
            "nextLong()J",
            "nextFloat()F",
            "nextDouble()D",
            "nextGaussian()D");

    private final Map<String, ClassNode> classes = new LinkedHashMap<>();
    private final Hierarchy hierarchy;
    private final Plan plan;
    private final Set<String> oversized;
    private final Set<String> changedClasses = new HashSet<>();

    /** For the key of each method that can save its frame, or is the resume copy of one, the original. */
    private final Map<String, ProgramMethod> origins = new HashMap<>();

    private Suspendable(SortedMap<String, byte[]> program, Set<String> oversized) {
        program.forEach((name, bytes) -> {
            var node = new ClassNode();
            new ClassReader(bytes).accept(node, ClassReader.EXPAND_FRAMES);
            refuseReservedNames(name, node);
            classes.put(name, node);
        });
        this.hierarchy = new Hierarchy(classes.values());
        this.plan = new Plan(hierarchy, oversized);
        this.oversized = oversized;
    }

    /**
     * Returns the same classes, transformed. The same input always gives the same bytes.
     *
     * @param program class files by binary name: all the code that the program can reach
     * @throws RefusedException if a class or method cannot be transformed
     */
    public static SortedMap<String, byte[]> transform(SortedMap<String, byte[]> program) {
        Set<String> oversized = new HashSet<>();
        while (true) {
            var attempt = new Suspendable(program, oversized);
            try {
                return attempt.rewrite();
            } catch (MethodTooLargeException e) {
                oversized.add(attempt.giveUpOn(e).key());
            } catch (ClassTooLargeException e) {
                throw refusal(
                        RefusalCode.TOO_LARGE,
                        e.getClassName().replace('/', '.'),
                        "the class would have more constants than the JVM allows, once it can be suspended",
                        "split it into smaller classes.");
            }
        }
    }

    /** {@return which of the program's loops {@link #transform} would let run in vectors, and why not the others} */
    public static List<LoopReport> loops(SortedMap<String, byte[]> program) {
        return new Suspendable(program, Set.of()).plan.vectorized().report();
    }

    private static void refuseReservedNames(String name, ClassNode type) {
        if (RESERVED_CLASSES.matcher(name).matches()) {
            throw refusal(RefusalCode.NOT_ALLOWED, name, "this name is Idem's own", "rename the class.");
        }
        for (MethodNode method : type.methods) {
            if (method.name.endsWith(ResumeCopy.SUFFIX) || method.name.startsWith(FrameCode.SAVER)) {
                throw refusal(
                        RefusalCode.NOT_ALLOWED,
                        name + "." + method.name,
                        "this name is Idem's own",
                        "rename the method.");
            }
        }
    }

    private SortedMap<String, byte[]> rewrite() {
        plan.methods().forEach(method -> method.calls.forEach(this::useScalarFunctions));
        plan.methods().forEach(this::rewrite);
        plan.methods().stream().filter(plan::isEntrance).forEach(this::countEntries);
        SortedMap<String, byte[]> result = new TreeMap<>();
        classes.forEach((name, node) -> result.put(name, write(node)));
        return result;
    }

    private void useScalarFunctions(MethodInsnNode call) {
        if (call.owner.equals("java/lang/StrictMath")
                && Set.of("exp", "log", "sin", "cos", "tan", "pow").contains(call.name)) {
            call.owner = Type.getInternalName(ScalarFunctions.class);
        } else if (call.owner.equals("java/util/Random")
                && call.getOpcode() == Opcodes.INVOKEVIRTUAL
                && SCALAR_DRAWS.contains(call.name + call.desc)
                && !plan.mayEnterProgram(call)) {
            call.setOpcode(Opcodes.INVOKESTATIC);
            call.owner = Type.getInternalName(ScalarDraws.class);
            call.desc = "(Ljava/util/Random;" + call.desc.substring(1);
        }
    }

    private void rewrite(ProgramMethod method) {
        if (plan.isSuspendable(method)) {
            change(method);
            for (MethodNode copy : new SuspendableMethod(method, plan, hierarchy).rewrite()) {
                origins.put(ProgramMethod.key(method.owner.name, copy.name, copy.desc), method);
            }
            return;
        }
        if (FixedMethod.guard(method, plan)) {
            change(method);
        }
        if (oversized.contains(method.key())) {
            change(method);
            FixedMethod.pin(method.code);
        }
    }

    /** A resume copy needs no count, since it is the outermost frame. */
    private void countEntries(ProgramMethod entrance) {
        change(entrance);
        Entrances.bracket(entrance.code, () -> Instructions.tell("doubt"), () -> Instructions.tell("endDoubt"));
    }

    private void change(ProgramMethod method) {
        if ((method.owner.version & 0xFFFF) < Opcodes.V1_8) {
            throw new IllegalArgumentException(method + " is in a class file older than Java 8; compile it again");
        }
        changedClasses.add(method.owner.name);
    }

    private byte[] write(ClassNode node) {
        node.access |= Opcodes.ACC_PUBLIC;
        var writer = new ClassWriter(changedClasses.contains(node.name) ? ClassWriter.COMPUTE_FRAMES : 0) {
            @Override
            protected String getCommonSuperClass(String first, String second) {
                return hierarchy.commonSuperclass(first, second);
            }
        };
        return ClassFiles.write(node, writer);
    }

    private ProgramMethod giveUpOn(MethodTooLargeException e) {
        ProgramMethod method = origins.get(ProgramMethod.key(e.getClassName(), e.getMethodName(), e.getDescriptor()));
        if (method == null || plan.mayWait(method)) {
            Object culprit = method != null ? method : e.getClassName().replace('/', '.') + '.' + e.getMethodName();
            throw refusal(
                    RefusalCode.TOO_LARGE,
                    culprit.toString(),
                    "the method would pass the JVM's limit of 64 KiB, once it can be suspended",
                    "split it into smaller methods.");
        }
        return method;
    }

    private static RefusedException refusal(RefusalCode code, String location, String problem, String advice) {
        return new RefusedException(List.of(new Refusal(code, location, problem, List.of(), advice)));
    }
}
