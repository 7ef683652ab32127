package idem.verifier.graph;

import idem.verifier.refusal.RefusalCode;
import java.lang.reflect.Executable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;

/**
 * The rules on children and tasks. They are not in the wired graph, so their interfaces are found where they are spawned. A child
 * gets no reference as long as its constructor captures nothing and its argument is a value, and nor does a task.
 */
public final class Spawns {
    private static final String LAMBDAS = "java/lang/invoke/LambdaMetafactory";
    private static final List<Class<?>> COLLECTIONS = List.of(List.class, Set.class, Map.class);

    private final ClassLoader loader;
    private final Interfaces interfaces;

    /** Reports to {@code interfaces}, about classes that {@code loader} defines. */
    public Spawns(ClassLoader loader, Interfaces interfaces) {
        this.loader = loader;
        this.interfaces = interfaces;
    }

    /** Judges each spawn and task in the reachable methods of a program's class files, as the compiler wrote them. */
    public void judge(Origins origins) {
        for (SpawnSite site : SpawnSite.findIn(origins)) {
            try {
                site.functions()
                        .forEach(
                                site.isTask()
                                        ? function -> judgeTask(site, function)
                                        : constructor -> judgeConstructor(site, constructor));
                site.types().forEach(type -> judgeType(site, type));
            } catch (TypeNotPresentException e) {
                interfaces.refuse(
                        RefusalCode.MISSING_CODE,
                        site.location(),
                        "a child or a task can't be checked without the type " + e.typeName(),
                        "put every library that the program uses into its jar");
            }
        }
    }

    private void judgeType(SpawnSite site, AbstractInsnNode producer) {
        if (!(producer instanceof LdcInsnNode constant && constant.cst instanceof Type literal)) {
            interfaces.refuse(
                    RefusalCode.BAD_INTERFACE,
                    site.location(),
                    "the interface of a child is not known until the program runs",
                    "call Idem.spawn directly, with a class literal such as Worker.class");
            return;
        }
        Class<?> type = load(literal);
        if (!type.isInterface() || type.isSealed()) {
            interfaces.refuse(
                    RefusalCode.BAD_INTERFACE,
                    site.location(),
                    "a child is spawned as " + type.getName() + ", which is not an open interface",
                    "put the child's requests in an interface that is not sealed");
            return;
        }
        for (AbstractInsnNode constructor : site.functions()) {
            Class<?> behind = constructor instanceof InvokeDynamicInsnNode lambda && capturesNothing(lambda)
                    ? classMadeBy((Handle) lambda.bsmArgs[1])
                    : type;
            interfaces.judge(type, type.isAssignableFrom(behind) ? behind : type, site.location());
        }
    }

    private void judgeConstructor(SpawnSite site, AbstractInsnNode producer) {
        if (!(producer instanceof InvokeDynamicInsnNode lambda && capturesNothing(lambda))) {
            interfaces.refuse(
                    RefusalCode.LEAKED_REFERENCE,
                    site.location(),
                    "a child's constructor may carry its parent's variables, and so its references and mutable data",
                    "write a constructor reference such as Worker::new, or a lambda that uses only its parameter, in"
                            + " the call of Idem.spawn; pass everything else in the argument");
        } else {
            judgeArgument(site, lambda, "the argument of a child");
        }
    }

    private void judgeTask(SpawnSite site, AbstractInsnNode producer) {
        if (!(producer instanceof InvokeDynamicInsnNode lambda && capturesNothing(lambda))) {
            interfaces.refuse(
                    RefusalCode.LEAKED_REFERENCE,
                    site.location(),
                    "a task's function may carry its caller's variables, and so its references and mutable data",
                    "give Idem.task a method reference such as Job::run, or a lambda that uses only its parameter, directly"
                            + " or through parameters and fields; pass everything else in the argument");
        } else {
            judgeArgument(site, lambda, "the argument of a task");
            flawOfErased(load(((Type) lambda.bsmArgs[2]).getReturnType()))
                    .ifPresent(flaw -> interfaces.refuseValue("the result of a task", flaw, site.location()));
        }
    }

    private void judgeArgument(SpawnSite site, InvokeDynamicInsnNode lambda, String role) {
        if (!site.arguments().stream().allMatch(argument -> argument.getOpcode() == Opcodes.ACONST_NULL)) {
            flawOfArgument((Handle) lambda.bsmArgs[1], load(((Type) lambda.bsmArgs[2]).getArgumentTypes()[0]))
                    .ifPresent(flaw -> interfaces.refuseValue(role, flaw, site.location()));
        }
    }

    /** The call shows only the argument's erased class. A constructor's own parameter may say more. */
    private Optional<ValueTypes.Flaw> flawOfArgument(Handle target, Class<?> erased) {
        if (target.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
            for (Executable constructor : classMadeBy(target).getDeclaredConstructors()) {
                Class<?>[] parameters = constructor.getParameterTypes();
                if (parameters.length == 1
                        && target.getDesc().equals("(" + parameters[0].descriptorString() + ")V")
                        && ValueTypes.flawOfErased(parameters[0]).isEmpty()) {
                    return ValueTypes.flawOf(constructor.getGenericParameterTypes()[0], Map.of());
                }
            }
        }
        return flawOfErased(erased);
    }

    private static Optional<ValueTypes.Flaw> flawOfErased(Class<?> erased) {
        boolean collection = COLLECTIONS.stream().anyMatch(family -> family.isAssignableFrom(erased));
        return collection ? Optional.empty() : ValueTypes.flawOfErased(erased);
    }

    private Class<?> classMadeBy(Handle target) {
        return load(
                target.getTag() == Opcodes.H_NEWINVOKESPECIAL
                        ? Type.getObjectType(target.getOwner())
                        : Type.getReturnType(target.getDesc()));
    }

    private static boolean capturesNothing(InvokeDynamicInsnNode lambda) {
        return lambda.bsm.getOwner().equals(LAMBDAS) && lambda.desc.startsWith("()");
    }

    private Class<?> load(Type type) {
        return Origins.load(type, loader);
    }
}
