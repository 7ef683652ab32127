package idem.verifier.jdk;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/**
 * The methods that some first ones lead to, by rapid type analysis: a virtual call reaches that method in each subclass
 * that reached code creates. It only keeps the books: whoever visits a method says what its code calls.
 */
final class Reach {
    /** A virtual call, and the first method that was seen to make it. */
    private record Dispatch(String name, String descriptor, Method caller) {}

    private final Hierarchy hierarchy;
    private final Predicate<Method> isEntered;
    private final Map<Method, Method> callers = new LinkedHashMap<>();
    private final Deque<Method> unvisited = new ArrayDeque<>();
    private final Set<String> initialized = new LinkedHashSet<>();
    private final Map<String, Set<String>> createdSubtypes = new HashMap<>();
    private final Map<String, Map<String, Dispatch>> dispatches = new HashMap<>();

    Reach(Hierarchy hierarchy, Predicate<Method> isEntered) {
        this.hierarchy = hierarchy;
        this.isEntered = isEntered;
    }

    /** Reaches exactly this method. One that a program calls is its own caller. */
    void call(Method caller, Method method) {
        if (!method.is(Opcodes.ACC_ABSTRACT) && !callers.containsKey(method) && isEntered.test(method)) {
            callers.put(method, caller);
            unvisited.add(method);
            initialize(method, method.owner().name);
            if (method.node().name.equals("<init>") && !isAbstract(method.owner())) {
                create(method.owner().name);
            }
        }
    }

    void callVirtual(Method caller, String receiver, Method named) {
        // Strings, classes and lambdas exist without a constructor's being called, so dispatch alone would miss them.
        if (!isAbstract(named.owner()) || (named.owner().access & Opcodes.ACC_INTERFACE) != 0) {
            call(caller, named);
        }
        Dispatch dispatch = new Dispatch(named.node().name, named.node().desc, caller);
        Map<String, Dispatch> known = dispatches.computeIfAbsent(receiver, _ -> new LinkedHashMap<>());
        if (known.putIfAbsent(dispatch.name + dispatch.descriptor, dispatch) == null) {
            List.copyOf(createdSubtypes.getOrDefault(receiver, Set.of())).forEach(type -> select(type, dispatch));
        }
    }

    void initialize(Method cause, String type) {
        if (initialized.add(type)) {
            for (ClassNode ancestor : hierarchy.supertypes(type)) {
                ancestor.methods.stream()
                        .filter(node -> node.name.equals("<clinit>"))
                        .forEach(node -> call(cause, new Method(ancestor, node)));
            }
        }
    }

    void create(String type) {
        for (ClassNode ancestor : hierarchy.supertypes(type)) {
            if (createdSubtypes
                    .computeIfAbsent(ancestor.name, _ -> new LinkedHashSet<>())
                    .add(type)) {
                List.copyOf(dispatches.getOrDefault(ancestor.name, Map.of()).values())
                        .forEach(dispatch -> select(type, dispatch));
            }
        }
    }

    /** {@return the class and its subclasses, of those that reached code creates and that are not abstract} */
    List<String> created(String type) {
        return createdSubtypes.getOrDefault(type, Set.of()).stream()
                .filter(name -> !isAbstract(hierarchy.find(name)))
                .toList();
    }

    List<Method> methods() {
        return List.copyOf(callers.keySet());
    }

    boolean hasNext() {
        return !unvisited.isEmpty();
    }

    /** {@return a method that was reached, but has not been visited} */
    Method next() {
        return unvisited.remove();
    }

    /** {@return one chain of calls that leads to the method, from a member that a program may call} */
    List<Method> chainTo(Method method) {
        List<Method> chain = new ArrayList<>();
        for (Method at = method; at != null && !chain.contains(at); at = callers.get(at)) {
            chain.add(at);
        }
        return chain.reversed();
    }

    private void select(String type, Dispatch dispatch) {
        Method target = hierarchy.resolve(type, dispatch.name, dispatch.descriptor);
        if (target != null) {
            call(dispatch.caller, target);
        }
    }

    private static boolean isAbstract(ClassNode type) {
        return (type.access & Opcodes.ACC_ABSTRACT) != 0;
    }
}
