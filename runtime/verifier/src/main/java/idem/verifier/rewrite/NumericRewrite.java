package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** A rewrite of calls by which a program can compute other numbers than it does in plain Java. */
public enum NumericRewrite {
    STRICT_MATH("Math's functions are StrictMath's, so their last bit may differ"),
    DRAWS(
            "nextGaussian and nextExponential test their points with StrictMath.exp, so under one draw in 10^15 may differ"),
    INSERTION_ORDER("hash collections iterate in insertion order, so a sum over one may round differently"),
    SEQUENTIAL_STREAMS("parallel streams are sequential, so their sums may round differently"),
    IDENTITY_HASHES("the hash codes of enums and of objects without their own are the same in every run"),
    NAN_BITS("all NaNs have the same bits");

    private static final Set<String> UNORDERED = Set.of("java/util/HashMap", "java/util/HashSet");
    private static final Set<String> HASHED_BY_IDENTITY = Set.of(Hierarchy.OBJECT, "java/lang/Enum");

    private final String effect;

    NumericRewrite(String effect) {
        this.effect = effect;
    }

    /** {@return a clause that says what changes} */
    public String effect() {
        return effect;
    }

    /**
     * {@return the calls that each rewrite changes in a program's reachable code, if there are any}
     *
     * @param originals class files by their paths in a jar
     * @param rewritten what the check has made of them, by binary name
     */
    public static Map<NumericRewrite, List<Site>> in(
            Map<String, byte[]> originals, SortedMap<String, byte[]> rewritten) {
        var hierarchy = new Hierarchy(name -> originals.get(name.replace('.', '/') + ".class"));
        Map<NumericRewrite, List<Site>> found = new EnumMap<>(NumericRewrite.class);
        for (Method method : reachable(hierarchy, rewritten)) {
            for (AbstractInsnNode instruction : method.node().instructions) {
                calledBy(instruction, hierarchy)
                        .flatMap(called -> of(called).stream())
                        .forEach(rewrite -> found.computeIfAbsent(rewrite, _ -> new ArrayList<>())
                                .add(new Site(method, instruction)));
            }
        }
        return found;
    }

    /** The check leaves out the methods that can't run. */
    private static List<Method> reachable(Hierarchy originals, SortedMap<String, byte[]> rewritten) {
        List<Method> methods = new ArrayList<>();
        for (byte[] bytes : rewritten.values()) {
            var kept = new ClassNode();
            new ClassReader(bytes).accept(kept, ClassReader.SKIP_CODE);
            ClassNode original = originals.find(kept.name);
            for (MethodNode method : original == null ? List.<MethodNode>of() : original.methods) {
                if (kept.methods.stream()
                        .anyMatch(other -> other.name.equals(method.name) && other.desc.equals(method.desc))) {
                    methods.add(new Method(Objects.requireNonNull(original), method));
                }
            }
        }
        return methods;
    }

    /** {@return the method that an instruction calls or makes a reference to} */
    private static Stream<Method> calledBy(AbstractInsnNode instruction, Hierarchy hierarchy) {
        return switch (instruction) {
            case MethodInsnNode call -> Stream.ofNullable(hierarchy.resolve(call));
            case InvokeDynamicInsnNode site ->
                Stream.of(site.bsmArgs)
                        .filter(Handle.class::isInstance)
                        .map(Handle.class::cast)
                        .flatMap(handle -> Stream.ofNullable(
                                hierarchy.resolve(handle.getOwner(), handle.getName(), handle.getDesc())));
            default -> Stream.empty();
        };
    }

    private static Optional<NumericRewrite> of(Method called) {
        String owner = called.owner().name;
        String name = called.node().name;
        if (called.isProgram()) {
            return Optional.empty();
        } else if (name.equals("parallel") || name.equals("parallelStream")) {
            return Optional.of(SEQUENTIAL_STREAMS);
        } else if (name.equals("hashCode") && HASHED_BY_IDENTITY.contains(owner)) {
            return Optional.of(IDENTITY_HASHES);
        }
        boolean isRedirected = Substitutes.covers(called);
        return Optional.ofNullable(
                switch (owner) {
                    case "java/lang/Math" -> isRedirected && !name.equals("copySign") ? STRICT_MATH : null;
                    case "java/util/random/RandomGenerator" -> isRedirected ? DRAWS : null;
                    case "java/lang/Double", "java/lang/Float", "java/nio/ByteBuffer" -> isRedirected ? NAN_BITS : null;
                    case "java/util/Set", "java/util/Map", "java/util/stream/Collectors" ->
                        isRedirected || name.equals("of") ? INSERTION_ORDER : null;
                    default ->
                        UNORDERED.contains(owner) && (isRedirected || name.equals("<init>")) ? INSERTION_ORDER : null;
                });
    }
}
