package idem.engine.snapshot;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import idem.verifier.heap.StaticObjects;
import idem.verifier.runtime.StableMap;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagedGraphTest {
    private static final StaticObjects STATICS =
            StaticObjects.of(new TreeMap<>(), PagedGraphTest.class.getClassLoader());

    private final Tickets tickets = new Tickets();
    private Paging paging = Paging.on(4);
    private Tracker tracker = new Tracker();
    private List<byte[]> stored = new ArrayList<>();
    private ImageChain chain = ImageChain.EMPTY;

    private record Pair(@Nullable Object left, int right) {}

    private static final class Mutable {
        @Nullable
        Object link;

        long count;
        double amount;
        char letter;
    }

    private static final class Ticket {
        final int number;

        Ticket(int number) {
            this.number = number;
        }
    }

    /** Externals, of which a reader makes one for each number. */
    private static final class Tickets implements Externals {
        final Set<Integer> written = new TreeSet<>();
        final Map<Integer, Ticket> read = new HashMap<>();
        final Set<Object> filled = new HashSet<>();

        @Override
        public long heldBytes(Object object) {
            return filled.contains(object) ? 1 << 20 : 0;
        }

        @Override
        public boolean isExternal(Class<?> type) {
            return type == Ticket.class;
        }

        @Override
        public void write(Object external, ImageWriter out) {
            written.add(((Ticket) external).number);
            out.writeInt(((Ticket) external).number);
        }

        @Override
        public Object read(ImageReader in) {
            return read.computeIfAbsent(in.readInt(), Ticket::new);
        }
    }

    private static final class Jumble {
        Map<Integer, @Nullable Object> hashed = new StableMap<>(16, 1, true);
        Map<String, @Nullable Object> sorted = new TreeMap<>();
        List<@Nullable Object> linked = new LinkedList<>();

        @Nullable
        Object[] pool = new Object[10];

        @Nullable
        Mutable[] typed = new Mutable[50];
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 8})
    void aRestoreIsExactAfterRandomChangesAbandonedImagesAndEarlierRestores(int threads) {
        paging = Paging.on(threads);
        var random = new Random(threads);
        var state = new Jumble();
        for (int image = 0; image < 70; image++) {
            for (int left = 1 << random.nextInt(15); left > 0; left--) {
                change(state, random);
            }
            if (random.nextInt(5) == 0) {
                var _ = write(state);
                continue;
            }
            var _ = commit(state);
            var restoredTracker = new Tracker();
            Object restored = read(restoredTracker);
            requireAlike(state, restored);
            if (random.nextInt(6) == 0) {
                state = (Jumble) restored;
                tracker = restoredTracker;
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anImageHoldsLittleMoreThanWhatChanged(boolean sorted) {
        Map<Long, Object> map = sorted ? new TreeMap<>() : new StableMap<>();
        var random = new Random(1);
        long[] keys = random.longs(200_000).toArray();
        Arrays.stream(keys).forEach(key -> map.put(key, new Pair("key " + key, 0)));
        long wholeBytes = commit(map);

        long laterBytes = 0;
        for (int image = 0; image < 7; image++) {
            for (int i = 0; i < 500; i++) {
                map.put(keys[random.nextInt(keys.length)], new Pair(null, image));
                map.put(random.nextLong(), new Pair(null, image));
            }
            laterBytes += commit(map);
        }

        assertThat(laterBytes / 7).isLessThan(wholeBytes / 100);
        requireAlike(map, read(new Tracker()));
    }

    @Test
    void aRestoredGraphIsNotStoredAgain() {
        List<Object> list = pairs(100_000);
        long wholeBytes = commit(list);

        tracker = new Tracker();
        assertThat(commit(read(tracker))).isLessThan(wholeBytes / 100);
    }

    @Test
    void whatIsDroppedLeavesTheImagesSoon() {
        List<Object> list = pairs(100_000);
        list.add(new Ticket(1));
        var _ = commit(list);

        list.clear();
        for (int image = 0; image < 16; image++) {
            var _ = commit(list);
        }

        assertThat(tickets.written).isEmpty();
        assertThat(stored.stream().mapToInt(blob -> blob.length).sum()).isLessThan(200_000);
    }

    @Test
    void anExternalThatAnotherReplacesIsNotNamedAgain() {
        List<Object> list = pairs(10_000);
        for (int number = 0; number < 3; number++) {
            list.set(0, new Ticket(number));
            var _ = commit(list);
            assertThat(tickets.written).containsExactly(number);
        }
    }

    /** So it is with futures that an object reads and drops one by one, whose values come only when they are read. */
    @Test
    void externalsThatWereDroppedGoOnceTheyHoldMuch() {
        List<Object> list = pairs(10_000);
        list.addAll(List.of(new Ticket(0), new Ticket(1), new Ticket(2)));
        var _ = commit(list);

        for (int number = 2; number > 0; number--) {
            tickets.filled.add(list.removeLast());
            var _ = commit(list);
            assertThat(tickets.written).hasSize(number);
        }
    }

    @Test
    void externalsThatARestoreMadeOneKeepAllTheirNumbers() {
        List<Object> list = pairs(10_000);
        list.set(0, new Ticket(1));
        list.set(1, new Ticket(1));
        var _ = commit(list);
        tracker = new Tracker();
        Object restored = read(tracker);

        for (int image = 0; image < 20; image++) {
            var _ = commit(restored);
        }

        requireAlike(restored, read(new Tracker()));
    }

    @Test
    void oneThreadWritesTheSameBytesWhateverHasAHashAlready() {
        paging = Paging.on(1);
        byte[] plain = write(pairs(20_000)).blob();
        List<Object> hashed = pairs(20_000);
        var _ = System.identityHashCode(hashed.get(15_000));

        tracker = new Tracker();
        assertThat(write(hashed).blob()).isEqualTo(plain);
    }

    @Test
    void anIdentityHashCanBeChosenOnThisJvm() {
        var object = new Object();
        assertThat(IdentityHashes.offer(object, Integer.MAX_VALUE - 7)).isTrue();
        assertThat(IdentityHashes.offer(object, 8)).isFalse();
        assertThat(System.identityHashCode(object)).isEqualTo(Integer.MAX_VALUE - 7);
    }

    private static List<Object> pairs(int count) {
        List<Object> list = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            list.add(new Pair(null, i * 1001));
        }
        return list;
    }

    private static void change(Jumble state, Random random) {
        int key = random.nextInt(20_000);
        Object old = state.pool[random.nextInt(state.pool.length)];
        switch (random.nextInt(random.nextInt(1500) == 0 ? 14 : 9)) {
            case 0 -> state.hashed.put(key, value(old, random));
            case 1 -> state.hashed.put(key + 1, state.hashed.remove(key));
            case 2 -> state.sorted.put("key " + key, value(old, random));
            case 3 -> state.sorted.remove("key " + key);
            case 4 -> state.linked.add(value(old, random));
            case 5, 6 -> state.pool[random.nextInt(state.pool.length)] = value(old, random);
            case 7 -> state.typed[key % state.typed.length] = old instanceof Mutable mutable ? mutable : new Mutable();
            case 8 -> mutate(old, random);
            case 9 -> state.hashed = new StableMap<>();
            case 10 -> state.sorted.clear();
            case 11 -> state.linked = new LinkedList<>();
            default -> state.pool = Arrays.copyOf(state.pool, 1 + (key % 3 == 0 ? 8 * key : key / 10));
        }
    }

    private static void mutate(@Nullable Object object, Random random) {
        if (object instanceof Mutable mutable) {
            mutable.link = value(mutable, random);
            mutable.count = random.nextLong();
            mutable.amount = Double.longBitsToDouble(random.nextLong());
            mutable.letter = (char) random.nextInt();
        } else if (object instanceof int[] ints) {
            ints[random.nextInt(ints.length)]++;
        } else if (object instanceof Object[] elements) {
            elements[random.nextInt(elements.length)] = value(elements, random);
        }
    }

    private static @Nullable Object value(@Nullable Object old, Random random) {
        Object value = switch (random.nextInt(12)) {
            case 0 -> null;
            case 1, 2 -> old;
            case 3 -> new Pair(old, random.nextInt());
            case 4 -> new int[1 + random.nextInt(random.nextInt(200) == 0 ? 3000 : 5)];
            case 5 -> new Object[] {old, null, random.nextBoolean()};
            case 6 -> "text " + (char) random.nextInt(1000);
            case 7 -> random.nextBoolean() ? (Object) random.nextLong() : (Object) random.nextFloat();
            case 8 -> DayOfWeek.of(1 + random.nextInt(7));
            case 9 -> BigDecimal.valueOf(random.nextInt(100));
            default -> new Mutable();
        };
        if (random.nextInt(20) == 0) {
            var _ = System.identityHashCode(value);
        }
        return value;
    }

    /** Walks both graphs in step. It hashes what it meets, which a graph's new objects have not been. */
    @SuppressWarnings("ReferenceEquality")
    private static void requireAlike(Object expected, Object actual) {
        var copies = new IdentityHashMap<Object, Object>();
        var originals = new IdentityHashMap<Object, Object>();
        var pending = new ArrayDeque<@Nullable Object[]>();
        pending.add(new Object[] {expected, actual});
        while (!pending.isEmpty()) {
            @Nullable Object[] both = pending.remove();
            Object left = both[0];
            Object right = both[1];
            if (left == null || right == null || left.getClass() != right.getClass()) {
                require(left == right, left, right);
                continue;
            }
            Kind kind = Shape.of(left.getClass()).kind;
            if (!kind.isCopied()) {
                require(left.equals(right), left, right);
            } else if (copies.containsKey(left) || originals.containsKey(right)) {
                require(copies.get(left) == right, left, right);
            } else {
                copies.put(left, right);
                originals.put(right, left);
                compareContents(left, right, pending);
            }
        }
    }

    private static void compareContents(Object left, Object right, ArrayDeque<@Nullable Object[]> pending) {
        if (left instanceof Object[] elements) {
            require(elements.length == ((Object[]) right).length, left, right);
            for (int i = 0; i < elements.length; i++) {
                pending.add(new Object[] {elements[i], ((Object[]) right)[i]});
            }
        } else if (left.getClass().isArray()) {
            require(Objects.deepEquals(left, right), left, right);
        } else {
            Shape shape = Shape.of(left.getClass());
            for (PrimitiveField field : shape.primitives) {
                require(field.get(left) == field.get(right), left, right);
            }
            for (Layout.Slot field : shape.references) {
                pending.add(new @Nullable Object[] {
                    RawFields.getReference(left, field.offset()), RawFields.getReference(right, field.offset())
                });
            }
        }
    }

    private static void require(boolean alike, @Nullable Object left, @Nullable Object right) {
        if (!alike) {
            throw new AssertionError(describe(left) + " was restored as " + describe(right) + " that differs");
        }
    }

    private static String describe(@Nullable Object object) {
        return object == null ? "null" : "a " + object.getClass().getName();
    }

    @Test
    void anImageCanBeAbandoned() {
        Pair list = null;
        for (int i = 0; i < 100_000; i++) {
            list = new Pair(list, i);
        }
        Object state = new Pair(list, 0);
        int[] polls = {0};
        paging = Paging.on(1).polling(() -> {
            if (++polls[0] == 2) {
                throw new IllegalStateException("abandoned");
            }
        });

        assertThatThrownBy(() -> write(state)).hasMessage("abandoned");
    }

    private Image write(Object state) {
        tickets.written.clear();
        var out = new ImageWriter(STATICS, chain, paging);
        out.writeGraph(state, tickets, tracker);
        out.writeInt(42);
        return out.finish();
    }

    /** Returns how many bytes that stored. */
    private long commit(Object state) {
        Image image = write(state);
        stored = Image.select(stored, image.kept());
        stored.addAll(image.apart());
        stored.add(image.blob());
        chain = image.chain();
        return image.newBytes();
    }

    private Object read(Tracker into) {
        tickets.read.clear();
        var in = new ImageReader(STATICS, stored, paging);
        Object state = requireNonNull(in.readGraph(tickets, into));
        assertThat(in.readInt()).isEqualTo(42);
        return state;
    }
}
