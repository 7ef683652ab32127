package idem.api.spi;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Knows who first held each of the {@link Parts} that a wiring hands out. Only {@link idem.api.data} may use it. A holder's parts are
 * numbered in the order of a walk, which is the same in a copy.
 */
public final class Holdings {
    private record Place(int holder, int number) {}

    private final IdentityHashMap<Object, Place> firstPlaces = new IdentityHashMap<>();

    private Holdings() {}

    /** {@return holdings without any holder, under a type that a program may name} */
    public static Object none() {
        return new Holdings();
    }

    /** {@return what the calling wiring gave first} All its pipelines find each other by this. */
    public static Object oneForTheWiring(Object candidate) {
        Activity wiring = Activity.current();
        if (wiring.ofPipelines == null) {
            wiring.ofPipelines = candidate;
        }
        return wiring.ofPipelines;
    }

    /** {@return a holder and a part's number, and so on in turn, for both places of each part of {@code value} that was held before} */
    public static int[] add(Object holdings, int holder, Object value) {
        IntStream.Builder shared = IntStream.builder();
        int[] next = {0};
        Parts.visit(value, part -> {
            var place = new Place(holder, next[0]++);
            Object root = Parts.rootOf(part);
            Place first = Parts.canChange(root) ? ((Holdings) holdings).firstPlaces.putIfAbsent(root, place) : null;
            if (first != null) {
                shared.add(first.holder).add(first.number).add(place.holder).add(place.number);
            }
            return true;
        });
        return shared.build().toArray();
    }

    /** {@return the parts that have some numbers} */
    public static List<Object> numbered(Object value, BitSet numbers) {
        List<Object> parts = new ArrayList<>();
        int[] next = {0};
        Parts.visit(value, part -> !numbers.get(next[0]++) || parts.add(part));
        return parts;
    }
}
