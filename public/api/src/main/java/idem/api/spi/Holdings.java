package idem.api.spi;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Knows who first held each of the {@link Parts} that a wiring hands out. Only {@link idem.api.data} may use it, and only in the wiring. */
public final class Holdings {
    private final IdentityHashMap<Object, Integer> firstHolders = new IdentityHashMap<>();

    private Holdings() {}

    /** {@return holdings without any holder, under a type that a program may name} */
    public static Object none() {
        return new Holdings();
    }

    /** {@return the numbers of the holders that first held any part of a value} That may be {@code holder} itself. */
    public static List<Integer> add(Object holdings, int holder, @Nullable Object value) {
        IdentityHashMap<Object, Integer> firstHolders = ((Holdings) holdings).firstHolders;
        Set<Integer> others = new LinkedHashSet<>();
        Parts.visit(value, part -> {
            Integer first = Parts.canChange(part) ? firstHolders.putIfAbsent(part, holder) : null;
            if (first != null) {
                others.add(first);
            }
            return true;
        });
        return new ArrayList<>(others);
    }
}
