package idem.verifier.rewrite;

import idem.verifier.classes.Findings;
import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.refusal.RefusalCode;
import idem.verifier.runtime.kernel.Kernels;
import idem.verifier.runtime.kernel.Step;
import java.lang.invoke.CallSite;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * A call of {@link idem.api.Lanes#forEach}, with the steps that its kernel comes to.
 *
 * @param creation the instruction before the call, which makes the lambda
 */
public record KernelCall(Method caller, MethodInsnNode creation, MethodInsnNode call, List<Step> steps) {
    private static final Handle LINK = new Handle(
            Opcodes.H_INVOKESTATIC,
            Type.getInternalName(Kernels.class),
            "link",
            MethodType.methodType(CallSite.class, Lookup.class, String.class, MethodType.class, String.class)
                    .descriptorString(),
            false);

    /** Returns the calls whose kernels can run in vectors, and refuses the others. */
    public static List<KernelCall> in(Collection<Method> methods, Hierarchy hierarchy, Findings findings) {
        List<KernelCall> calls = new ArrayList<>();
        for (Method method : methods) {
            for (AbstractInsnNode instruction : method.node().instructions) {
                if (instruction instanceof MethodInsnNode call
                        && call.owner.equals("idem/api/Lanes")
                        && call.name.equals("forEach")) {
                    try {
                        calls.add(of(method, call, hierarchy));
                    } catch (KernelTracer.Unfit unfit) {
                        findings.refuse(RefusalCode.NOT_LANE_WISE, unfit.site, unfit.problem, unfit.advice);
                    }
                }
            }
        }
        return calls;
    }

    /** Has the call hand the count and the captures to code that is written for the machine on which it runs. */
    public void link() {
        String captures = creation.desc.substring(1, creation.desc.indexOf(')'));
        InsnList code = caller.node().instructions;
        code.remove(creation);
        code.set(call, new InvokeDynamicInsnNode(call.name, "(I" + captures + ")V", LINK, Step.encode(steps)));
    }

    private static KernelCall of(Method caller, MethodInsnNode call, Hierarchy hierarchy) {
        Site site = new Site(caller, call);
        AbstractInsnNode before = call.getPrevious();
        // This stops at a frame, which marks where another path joins.
        while (before instanceof LabelNode || before instanceof LineNumberNode) {
            before = before.getPrevious();
        }
        Method kernel = before instanceof MethodInsnNode creation && Lambdas.isCreation(creation)
                ? hierarchy.resolve(creation.owner, "accept", "(I)V")
                : null;
        if (kernel == null) {
            throw new KernelTracer.Unfit(
                    site, "the kernel is not known here", "write it as a lambda in the call of Lanes.forEach.");
        }
        var creation = (MethodInsnNode) before;
        return new KernelCall(caller, creation, call, KernelTracer.trace(site, kernel, hierarchy));
    }
}
