package idem.verifier.flow;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import java.util.List;
import java.util.function.BiConsumer;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Follows shared objects through calls of the JDK. A lookup or a view hands the mark straight to its result. Whatever
 * else the JDK is given joins {@link Body#HEAP}, from where any container or callback may produce it.
 */
final class SharedInJdk {
    private final Flow<Shared> flow;
    private final SharedTypes types;
    private final BiConsumer<Site, Shared> onChange;

    SharedInJdk(Flow<Shared> flow, SharedTypes types, BiConsumer<Site, Shared> onChange) {
        this.flow = flow;
        this.types = types;
        this.onChange = onChange;
    }

    void call(Site site, Method callee) {
        MethodInsnNode call = (MethodInsnNode) site.instruction();
        if (JdkEffects.is("element", Type.getReturnType(call.desc).getInternalName()) && !call.name.equals("clone")) {
            flow.link(Body.HEAP, call);
        }
        List<Type> operands = Body.operandTypes(call);
        int firstArgument = call.getOpcode() == Opcodes.INVOKESTATIC ? 0 : 1;
        for (int i = 0; i < operands.size(); i++) {
            Type operand = operands.get(i);
            int argument = i - firstArgument;
            if (operand.getSort() >= Type.ARRAY) {
                flow.watchOperand(site, operands.size() - 1 - i, shared -> {
                    if (!types.mayBe(shared, operand.getInternalName())) {
                        return;
                    } else if (argument < 0) {
                        receive(site, callee, shared);
                    } else {
                        pass(site, callee, argument, shared);
                    }
                });
            }
        }
    }

    void callBack(CallGraph.Callback callback) {
        Method method = callback.method();
        flow.body(method).parameters().stream().skip(1).forEach(parameter -> flow.link(Body.HEAP, parameter));
        flow.link(method, Body.HEAP);
        Site site = callback.handedAt();
        boolean supplies =
                method.node().desc.startsWith("()") || method.node().desc.startsWith("(I)");
        if (site != null && supplies && JdkEffects.is("fills-supplied", ((MethodInsnNode) site.instruction()).name)) {
            flow.watch(method, shared -> onChange.accept(site, shared));
        }
    }

    private void receive(Site site, Method callee, Shared shared) {
        String name = callee.node().name;
        if (JdkEffects.changesReceiver(callee, shared.kind() == Shared.Kind.VIEW)) {
            onChange.accept(site, shared);
        }
        Type result = Type.getReturnType(callee.node().desc);
        boolean isCopied = name.equals("clone");
        if (isCopied && !shared.type().startsWith("[") && callee.owner().name.equals(Hierarchy.OBJECT)) {
            flow.add(site.instruction(), shared);
        }
        boolean isLookup = result.getSort() < Type.ARRAY
                || JdkEffects.is("immutable", result.getInternalName())
                || JdkEffects.is("element", result.getInternalName());
        if (JdkEffects.is("element", result.getInternalName()) && !isCopied) {
            shared.elements().forEach(element -> flow.add(site.instruction(), element));
        }
        if (!view(site, callee, shared) && (isCopied || !isLookup || JdkEffects.takesFunction(callee))) {
            scatter(shared);
        }
    }

    private void pass(Site site, Method callee, int argument, Shared shared) {
        String name = callee.node().name;
        if (JdkEffects.changesArgument(callee, argument)) {
            onChange.accept(site, shared);
        }
        String parameter = Type.getArgumentTypes(callee.node().desc)[argument].getInternalName();
        boolean isElement = JdkEffects.is("element", parameter) && !name.equals("arraycopy");
        if (JdkEffects.is("keeps-nothing", callee.owner().name) || JdkEffects.is("keeps-nothing", name)) {
            if (name.startsWith("requireNonNull") || (name.equals("getOrDefault") && argument == 1)) {
                flow.add(site.instruction(), shared);
            }
        } else if (isElement) {
            flow.add(Body.HEAP, shared);
        } else if (!JdkEffects.is("function", parameter) && !view(site, callee, shared)) {
            scatter(shared);
        }
    }

    private boolean view(Site site, Method callee, Shared shared) {
        String name = callee.node().name;
        String result = Type.getReturnType(callee.node().desc).getInternalName();
        if (!JdkEffects.is("view", result) || JdkEffects.is("copies", name)) {
            return false;
        }
        flow.add(site.instruction(), shared.viewedAs(result, name.endsWith("ntrySet")));
        return true;
    }

    private void scatter(Shared container) {
        container.elements().forEach(element -> flow.add(Body.HEAP, element));
    }
}
