package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import java.util.HashMap;
import java.util.Map;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Turns lambdas and method references into classes named {@code Host$Lambda$N}, before anything is checked. */
public final class Lambdas {
    private final Hierarchy hierarchy;
    private final Map<String, Integer> counts = new HashMap<>();

    /** Adds the classes that it makes to {@code hierarchy}. */
    public Lambdas(Hierarchy hierarchy) {
        this.hierarchy = hierarchy;
    }

    /** Replaces each lambda in a method with a call of its class's factory. */
    public void desugar(Method method) {
        ClassNode host = method.owner();
        int line = 0;
        for (AbstractInsnNode instruction : method.node().instructions.toArray()) {
            if (instruction instanceof LineNumberNode number) {
                line = number.line;
            } else if (instruction instanceof InvokeDynamicInsnNode site && LambdaClass.isLambda(site)) {
                String name = unusedName(host);
                ClassNode nest = host.nestHostClass == null ? null : hierarchy.find(host.nestHostClass);
                hierarchy.add(LambdaClass.build(name, host, nest == null ? host : nest, site, line));
                method.node()
                        .instructions
                        .set(site, new MethodInsnNode(Opcodes.INVOKESTATIC, name, LambdaClass.FACTORY, site.desc));
            }
        }
    }

    private String unusedName(ClassNode host) {
        String name;
        do {
            name = host.name + "$Lambda$" + counts.merge(host.name, 1, Integer::sum);
        } while (hierarchy.find(name) != null);
        return name;
    }
}
