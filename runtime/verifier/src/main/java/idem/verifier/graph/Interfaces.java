package idem.verifier.graph;

import idem.api.Future;
import idem.api.Group;
import idem.api.Merged;
import idem.api.Publisher;
import idem.api.Selective;
import idem.verifier.ProgramLoader;
import idem.verifier.classes.ApiLibrary;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rules on an active object's interface and class. Each pair of them is judged once. */
public final class Interfaces {
    private static final Set<String> OF_OBJECT = Set.of("equals[class java.lang.Object]", "hashCode[]", "toString[]");
    private static final Set<String> OF_MERGED = Set.of("mark[long]", "close[]");

    /** The engine serves an interface from one method, which takes up to 34 bytes for each request or parameter. */
    private static final int MOST_REQUESTS_AND_PARAMETERS = 1_500;

    private final Set<List<Class<?>>> judged = new HashSet<>();

    /** Each request's name and descriptor, after the name of its interface. */
    private final Set<List<String>> requests = new HashSet<>();

    private final List<Refusal> refusals = new ArrayList<>();

    /** {@return whether the interface has more requests than the engine can generate code for} */
    public static boolean isTooLarge(Class<?> type) {
        return Arrays.stream(type.getMethods())
                        .filter(method -> Modifier.isAbstract(method.getModifiers()))
                        .mapToInt(method -> 1 + method.getParameterCount())
                        .sum()
                > MOST_REQUESTS_AND_PARAMETERS;
    }

    public List<Refusal> refusals() {
        return refusals;
    }

    /** Says whether a method, by its name and descriptor, is a request of an interface that has been judged. */
    boolean isRequest(String internalName, String signature) {
        return requests.contains(List.of(internalName.replace('/', '.'), signature));
    }

    /** Judges the objects of a graph. */
    public void judge(List<Node> nodes) {
        Node last = null;
        for (Node node : nodes) {
            boolean isLikeLast = last != null
                    && last.type() == node.type()
                    && last.state().getClass() == node.state().getClass();
            if (node.isDefined() && !isLikeLast) {
                judge(node.type(), node.state().getClass(), node.location());
                last = node;
            }
        }
    }

    /**
     * Judges an interface and the class behind it.
     *
     * @param behind the interface again if the class is unknown
     * @param location where the object is made, since an abstract method has no line of its own
     */
    public void judge(Class<?> type, Class<?> behind, String location) {
        if (!judged.add(List.of(type, behind))
                || (ApiLibrary.isCollections(type.getName()) && ApiLibrary.isCollections(behind.getName()))) {
            return;
        }
        if (isTooLarge(type)) {
            refuse(
                    RefusalCode.TOO_LARGE,
                    location,
                    type.getSimpleName() + " has more than " + MOST_REQUESTS_AND_PARAMETERS
                            + " requests and parameters in all",
                    "group parameters in records, or split the object");
        }
        Map<TypeVariable<?>, Type> bindings = new HashMap<>();
        bind(behind, bindings);
        boolean merged = Merged.class.isAssignableFrom(type);
        for (Method method : sortedMethods(type)) {
            boolean request = Modifier.isAbstract(method.getModifiers()) && !OF_OBJECT.contains(signature(method));
            if (request && !(merged && OF_MERGED.contains(signature(method)))) {
                judgeRequest(method, merged, bindings, location);
                String signature = method.getName() + org.objectweb.asm.Type.getMethodDescriptor(method);
                requests.add(List.of(type.getName(), signature));
            }
        }
        if (merged) {
            judgeMerged(type, behind, location);
        }
    }

    private void judgeRequest(Method method, boolean merged, Map<TypeVariable<?>, Type> bindings, String location) {
        String name = method.getDeclaringClass().getSimpleName() + "." + method.getName();
        Class<?>[] parameters = method.getParameterTypes();
        if (merged && (parameters.length == 0 || (parameters[0] != int.class && parameters[0] != long.class))) {
            refuse(
                    RefusalCode.BAD_POLICY,
                    location,
                    name + " is a request of a Merged interface, but has no key",
                    "make its first parameter the key, an int or a long");
        }
        Type[] types = method.getGenericParameterTypes();
        for (int i = 0; i < types.length; i++) {
            String role = "parameter " + (i + 1) + " of " + name;
            ValueTypes.flawOf(types[i], bindings).ifPresent(flaw -> refuseValue(role, flaw, location));
        }
        if (method.getReturnType() == Future.class) {
            ValueTypes.flawOf(method.getGenericReturnType(), bindings)
                    .ifPresent(flaw -> refuseValue("the result of " + name, flaw, location));
        } else if (method.getReturnType() != void.class) {
            refuse(
                    RefusalCode.BAD_INTERFACE,
                    location,
                    name + " returns " + method.getReturnType().getSimpleName() + ", but a request returns at once",
                    "return void, or a Future that the method makes with Future.of");
        }
    }

    private void judgeMerged(Class<?> type, Class<?> behind, String location) {
        if (Selective.class.isAssignableFrom(behind)) {
            refuse(
                    RefusalCode.BAD_POLICY,
                    location,
                    behind.getSimpleName() + " is Selective, and its interface " + type.getSimpleName() + " is Merged",
                    "keep one of the two policies");
        }
        for (Method method : sortedMethods(behind)) {
            if (OF_MERGED.contains(signature(method)) && method.getDeclaringClass() != Merged.class) {
                refuse(
                        RefusalCode.BAD_POLICY,
                        location,
                        method.getDeclaringClass().getSimpleName() + " overrides Merged." + method.getName()
                                + ", which is not a request and never reaches the object",
                        "give the method another name, and send it as a request with a key");
            }
        }
    }

    void refuseValue(String role, ValueTypes.Flaw flaw, String location) {
        Type culprit = flaw.culprit();
        boolean leak = culprit instanceof Class<?> type
                && (type == Publisher.class || type.getName().equals(Group.class.getName()) || looksActive(type));
        refusals.add(new Refusal(
                leak ? RefusalCode.LEAKED_REFERENCE : RefusalCode.NOT_A_VALUE,
                location,
                role + " can carry a " + culprit.getTypeName() + ", which is not a value",
                flaw.path(),
                leak
                        ? "hand references and publishers to constructors in the wiring, where the check sees them"
                                + (isKotlins(culprit)
                                        ? "; if the interface is sealed, compile it with -jvm-target 17 or later, which records that"
                                        : "")
                        : adviceOn(culprit)));
    }

    private static String adviceOn(Type culprit) {
        if (culprit instanceof Class<?> type
                && !type.isRecord()
                && Modifier.isFinal(type.getModifiers())
                && isKotlins(type)) {
            return "make " + type.getSimpleName()
                    + " a data class that extends no class, and has all its fields as vals in its constructor";
        }
        return "use primitives, strings, big numbers and enums, or records, sealed interfaces of records,"
                + " arrays, List, Set, Map, Optional and Future of them, with every type argument given";
    }

    private static boolean isKotlins(Type culprit) {
        return culprit instanceof Class<?> type
                && type.getClassLoader() instanceof ProgramLoader loader
                && loader.sourceOf(type).endsWith(".kt");
    }

    void refuse(RefusalCode code, String location, String problem, String advice) {
        refusals.add(new Refusal(code, location, problem, List.of(), advice));
    }

    private static boolean looksActive(Class<?> type) {
        return type.isInterface() && !type.isSealed() && type.getClassLoader() instanceof ProgramLoader;
    }

    /** Records what each type variable of the supertypes of {@code type} stands for. */
    private static void bind(@Nullable Type type, Map<TypeVariable<?>, Type> bindings) {
        if (type instanceof ParameterizedType generic && generic.getRawType() instanceof Class<?> raw) {
            for (int i = 0; i < raw.getTypeParameters().length; i++) {
                bindings.put(raw.getTypeParameters()[i], generic.getActualTypeArguments()[i]);
            }
            bind(raw, bindings);
        } else if (type instanceof Class<?> raw) {
            bind(raw.getGenericSuperclass(), bindings);
            Arrays.stream(raw.getGenericInterfaces()).forEach(parent -> bind(parent, bindings));
        }
    }

    private static List<Method> sortedMethods(Class<?> type) {
        return Arrays.stream(type.getMethods())
                .sorted(Comparator.comparing(Interfaces::signature))
                .toList();
    }

    private static String signature(Method method) {
        return method.getName() + Arrays.toString(method.getParameterTypes());
    }
}
