package idem.verifier.rewrite;

import idem.verifier.classes.ApiLibrary;
import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.MalformedClassException;
import idem.verifier.classes.Method;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Turns lambdas and method references into classes named {@code Host$Lambda$N}, before anything is checked. */
public final class Lambdas {
    private final Hierarchy hierarchy;
    private final Map<String, Integer> counts = new HashMap<>();
    private final Set<String> made = new HashSet<>();

    /** Adds the classes that it makes to {@code hierarchy}. */
    public Lambdas(Hierarchy hierarchy) {
        this.hierarchy = hierarchy;
    }

    /** Replaces each lambda in a method with a call of its class's factory. */
    public void desugar(Method method) {
        ClassNode host = method.owner();
        if (method.node().name.equals(LambdaClass.FACTORY) && !made.contains(host.name)) {
            throw new MalformedClassException(host.name, "the name " + LambdaClass.FACTORY + " is reserved");
        }
        int line = 0;
        for (AbstractInsnNode instruction : method.node().instructions.toArray()) {
            if (instruction instanceof LineNumberNode number) {
                line = number.line;
            } else if (instruction instanceof InvokeDynamicInsnNode site && LambdaClass.isLambda(site)) {
                String name = unusedName(host);
                made.add(name);
                ClassNode nest = host.nestHostClass == null ? null : hierarchy.find(host.nestHostClass);
                hierarchy.add(LambdaClass.build(name, host, nest == null ? host : nest, site, line, travels(site)));
                method.node()
                        .instructions
                        .set(site, new MethodInsnNode(Opcodes.INVOKESTATIC, name, LambdaClass.FACTORY, site.desc));
            }
        }
    }

    /** {@return whether the instruction is one that {@link #desugar} put in place of a lambda} */
    public static boolean isCreation(AbstractInsnNode instruction) {
        return instruction instanceof MethodInsnNode call && call.name.equals(LambdaClass.FACTORY);
    }

    private boolean travels(InvokeDynamicInsnNode site) {
        return hierarchy.supertypes(Type.getReturnType(site.desc).getInternalName()).stream()
                .anyMatch(type -> ApiLibrary.isTravellingFunction(type.name));
    }

    private String unusedName(ClassNode host) {
        String name;
        do {
            name = host.name + "$Lambda$" + counts.merge(host.name, 1, Integer::sum);
        } while (hierarchy.find(name) != null);
        return name;
    }
}
