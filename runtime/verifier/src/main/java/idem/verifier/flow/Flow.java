package idem.verifier.flow;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Spreads abstract values to every place that they can reach. A place is an origin in a {@link Body}, a field (one place
 * for all instances), a method (its result), or {@link Body#HEAP}. Casts filter what passes.
 */
final class Flow<T> {
    private final class Place {
        final Set<T> values = new LinkedHashSet<>();
        final List<Consumer<T>> watchers = new ArrayList<>();
    }

    private final Hierarchy hierarchy;
    private final Map<Method, Body> bodies;
    private final BiPredicate<T, String> mayBe;
    private final Map<Object, Place> places = new HashMap<>();
    private final Deque<Runnable> pending = new ArrayDeque<>();

    Flow(Hierarchy hierarchy, Map<Method, Body> bodies, BiPredicate<T, String> mayBe) {
        this.hierarchy = hierarchy;
        this.bodies = bodies;
        this.mayBe = mayBe;
    }

    Body body(Method method) {
        return Objects.requireNonNull(bodies.get(method));
    }

    void add(Object key, T value) {
        Place place = place(key);
        if (place.values.add(value)) {
            place.watchers.forEach(watcher -> pending.add(() -> watcher.accept(value)));
        }
    }

    /** Tells the watcher of each value that is, or will be, in the place. */
    void watch(Object key, Consumer<T> watcher) {
        Place place = place(key);
        place.watchers.add(watcher);
        place.values.forEach(value -> pending.add(() -> watcher.accept(value)));
    }

    /** Watches the operand that lies {@code depth} below the top of the stack. */
    void watchOperand(Site site, int depth, Consumer<T> watcher) {
        for (AbstractInsnNode origin : body(site.method()).operand(site.instruction(), depth)) {
            watch(origin, watcher);
        }
    }

    void link(Object from, Object to) {
        watch(from, value -> add(to, value));
    }

    /** Passes a call's operands, from the {@code first}, to the callee, and the callee's result back. */
    void bind(Site site, Method callee, int first) {
        List<AbstractInsnNode> parameters = body(callee).parameters();
        int count = Body.operandTypes((MethodInsnNode) site.instruction()).size();
        for (int i = first; i < count; i++) {
            AbstractInsnNode parameter = parameters.get(i);
            watchOperand(site, count - 1 - i, value -> add(parameter, value));
        }
        link(callee, site.instruction());
    }

    /** Records how an instruction, other than a call, moves references. */
    void move(Site site) {
        AbstractInsnNode instruction = site.instruction();
        switch (instruction.getOpcode()) {
            case Opcodes.GETFIELD, Opcodes.GETSTATIC -> link(field(instruction), instruction);
            case Opcodes.PUTFIELD, Opcodes.PUTSTATIC -> {
                Object field = field(instruction);
                watchOperand(site, 0, value -> add(field, value));
            }
            case Opcodes.AALOAD -> link(Body.HEAP, instruction);
            case Opcodes.AASTORE, Opcodes.ATHROW -> watchOperand(site, 0, value -> add(Body.HEAP, value));
            case Opcodes.ARETURN -> watchOperand(site, 0, value -> add(site.method(), value));
            case Opcodes.CHECKCAST ->
                watchOperand(site, 0, value -> {
                    if (mayBe.test(value, ((TypeInsnNode) instruction).desc)) {
                        add(instruction, value);
                    }
                });
            default -> {}
        }
    }

    void solve() {
        while (!pending.isEmpty()) {
            pending.remove().run();
        }
    }

    private Object field(AbstractInsnNode access) {
        Hierarchy.Field field = hierarchy.resolve((FieldInsnNode) access);
        return field == null || Hierarchy.isPlatform(field.owner().name) ? Body.HEAP : field.node();
    }

    private Place place(Object key) {
        return places.computeIfAbsent(key, _ -> new Place());
    }
}
