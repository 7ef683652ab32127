package idem.verifier.flow;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.rewrite.Lambdas;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Follows shared objects through calls of the JDK. A lookup or a view hands the mark straight to its result. Whatever
 * else the JDK is given joins {@link Body#HEAP}, from where any container or callback may produce it.
 */
final class SharedInJdk {
    private static final String STREAM = "java/util/stream/Stream";

    /** The place of what the JDK does not keep, but may compare or look up, and so show to the program's own methods. */
    private static final Object COMPARED = new Object();

    /** The place of the containers that the JDK is given to read, and may pass on to a method that the program overrides. */
    private static final Object READ = new Object();

    private static final Set<String> COMPARISONS = Set.of("compare", "compareTo", "equals");

    private final Map<Site, List<Method>> handed = new HashMap<>();
    private final boolean programListsEntries;
    private final Flow<Shared> flow;
    private final SharedTypes types;
    private final BiConsumer<Site, Shared> onChange;

    SharedInJdk(CallGraph graph, Flow<Shared> flow, SharedTypes types, BiConsumer<Site, Shared> onChange) {
        for (CallGraph.Callback callback : graph.callbacks) {
            if (callback.handedAt() != null) {
                handed.computeIfAbsent(callback.handedAt(), _ -> new ArrayList<>())
                        .add(callback.method());
            }
        }
        this.programListsEntries = graph.callbacks.stream()
                .anyMatch(callback -> callback.method().node().name.equals("entrySet"));
        this.flow = flow;
        this.types = types;
        this.onChange = onChange;
        flow.watch(Body.HEAP, shared -> {
            if (JdkEffects.is("unpacked", shared.type())) {
                scatter(shared);
            }
        });
    }

    void call(Site site, Method callee) {
        MethodInsnNode call = (MethodInsnNode) site.instruction();
        if (JdkEffects.is("element", Type.getReturnType(call.desc).getInternalName()) && !call.name.equals("clone")) {
            flow.link(Body.HEAP, call);
        }
        if (programListsEntries && call.name.equals("replaceAll") && call.desc.contains("BiFunction")) {
            // It sets the value of each entry that the map lists, wherever the map got them.
            flow.watch(Body.HEAP, shared -> {
                if (types.mayBe(shared, "java/util/Map$Entry")) {
                    onChange.accept(site, shared);
                }
            });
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
        flow.watch(method, shared -> giveBack(method, shared));
        Site site = callback.handedAt();
        if (COMPARISONS.contains(method.node().name)
                || (types.isContainer(method.owner().name) && JdkEffects.is("keeps-nothing", method.node().name))
                || (site != null && ((MethodInsnNode) site.instruction()).owner.equals("java/util/Comparator"))) {
            flow.body(method).parameters().stream().skip(1).forEach(parameter -> flow.link(COMPARED, parameter));
        }
        Type[] parameters = Type.getArgumentTypes(method.node().desc);
        for (int i = 0; i < parameters.length; i++) {
            if (JdkEffects.is("view", parameters[i].getInternalName())) {
                flow.link(READ, flow.body(method).parameters().get(i + 1));
            }
        }
        boolean supplies =
                method.node().desc.startsWith("()") || method.node().desc.startsWith("(I)");
        if (site != null && supplies && JdkEffects.is("fills-supplied", ((MethodInsnNode) site.instruction()).name)) {
            flow.watch(method, shared -> onChange.accept(site, shared));
            if (((MethodInsnNode) site.instruction()).name.equals("groupingBy") && !isConstructorReference(method)) {
                // The map may come with groups in it, which the collector adds to.
                flow.watch(Body.HEAP, shared -> {
                    if (types.isContainer(shared.type())) {
                        onChange.accept(site, shared);
                    }
                });
            }
        }
    }

    /** The JDK may unpack what a callback returns, and a collection's inherited methods write through its views, and sort its array. */
    private void giveBack(Method callback, Shared shared) {
        flow.add(Body.HEAP, shared);
        String result = Type.getReturnType(callback.node().desc).getInternalName();
        if (JdkEffects.is("view", result) || result.startsWith("[")) {
            scatter(shared);
        }
        boolean isWrittenThrough = JdkEffects.is("view", result)
                ? Hierarchy.isPlatform(shared.type())
                : callback.node().name.equals("toArray")
                        && callback.node().desc.startsWith("()")
                        && types.mayBe(shared, result);
        if (isWrittenThrough && types.isContainer(callback.owner().name)) {
            onChange.accept(flow.body(callback).sites().getLast(), shared);
        }
    }

    private boolean isConstructorReference(Method supplier) {
        return supplier.owner().fields.isEmpty()
                && flow.body(supplier).sites().getFirst().instruction().getOpcode() == Opcodes.NEW
                && flow.body(supplier).sites().stream()
                        .noneMatch(site -> site.instruction() instanceof MethodInsnNode call
                                && !(Hierarchy.isPlatform(call.owner) && call.desc.equals("()V")));
    }

    private void receive(Site site, Method callee, Shared shared) {
        String name = callee.node().name;
        if (JdkEffects.changesReceiver(callee, shared.kind() == Shared.Kind.VIEW)) {
            onChange.accept(site, shared);
        }
        Type result = Type.getReturnType(callee.node().desc);
        boolean isCopied = name.equals("clone");
        if (isCopied && shared.type().startsWith("[")) {
            // The copy is the caller's to change, but its rows are still the constant's.
            flow.add(site.instruction(), shared.frozenAs(shared.type()));
            return;
        } else if (isCopied && types.mayBeOfTheProgram(shared, callee.owner().name)) {
            flow.add(site.instruction(), shared);
        }
        Type held = result.getSort() == Type.ARRAY ? result.getElementType() : result;
        if (JdkEffects.is("held-unseen", held.getInternalName())) {
            flow.add(
                    held.equals(result) ? site.instruction() : Body.HEAP,
                    new Shared(shared.origin(), held.getInternalName(), Shared.Kind.MUTABLE, List.of()));
        }
        if (visit(site, callee, shared)) {
            return;
        }
        boolean isLookup = result.getSort() < Type.ARRAY
                || JdkEffects.isImmutable(result.getInternalName())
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
        if (JdkEffects.is("view", parameter)) {
            flow.add(READ, shared);
        }
        boolean isElement = JdkEffects.is("element", parameter) && !name.equals("arraycopy");
        if (JdkEffects.is("keeps-nothing", callee.owner().name) || JdkEffects.is("keeps-nothing", name)) {
            compare(shared);
            if (name.startsWith("requireNonNull") || (name.equals("getOrDefault") && argument == 1)) {
                flow.add(site.instruction(), shared);
            }
        } else if (isElement) {
            flow.add(Body.HEAP, shared);
        } else if (!JdkEffects.is("function", parameter) && !view(site, callee, shared)) {
            scatter(shared);
        }
    }

    /** Hands the elements straight to a lambda that is written in the call, where nothing else can see them. */
    private boolean visit(Site site, Method callee, Shared shared) {
        String name = callee.node().name;
        boolean narrows = JdkEffects.is("narrows", name) && callee.owner().name.equals(STREAM);
        if (!narrows && !JdkEffects.is("visits", name)) {
            return false;
        }
        if (JdkEffects.takesFunction(callee)) {
            if (!flow.body(site.method()).operand(site.instruction(), 0).stream()
                    .allMatch(Lambdas::isCreation)) {
                return false;
            }
            for (Method lambda : handed.getOrDefault(site, List.of())) {
                flow.body(lambda).parameters().stream()
                        .skip(1)
                        .forEach(parameter -> shared.elements().forEach(element -> flow.add(parameter, element)));
            }
        }
        if (narrows) {
            compare(shared);
            flow.add(site.instruction(), shared);
        }
        return true;
    }

    private boolean view(Site site, Method callee, Shared shared) {
        String name = callee.node().name;
        String result = Type.getReturnType(callee.node().desc).getInternalName();
        if (result.equals(STREAM) && name.equals("stream")) {
            flow.add(site.instruction(), shared.frozenAs(STREAM));
            return true;
        } else if (name.startsWith("unmodifiable") && callee.owner().name.equals("java/util/Collections")) {
            flow.add(site.instruction(), shared.frozenAs(result));
            return true;
        } else if (!JdkEffects.is("view", result) || JdkEffects.is("copies", name)) {
            return false;
        }
        flow.add(
                site.instruction(),
                (name.endsWith("eySet") ? shared.keys() : shared).viewedAs(result, name.endsWith("ntrySet")));
        return true;
    }

    private void compare(Shared shared) {
        flow.add(COMPARED, shared);
        shared.elements().forEach(element -> flow.add(COMPARED, element));
    }

    private void scatter(Shared container) {
        container.elements().forEach(element -> flow.add(Body.HEAP, element));
    }
}
