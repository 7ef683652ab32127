package idem.verifier.heap;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Wiring;
import idem.api.spi.Activity;
import idem.api.spi.TaskActivity;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy is always right, so only these tests notice when a table that could be shared is copied for every object. */
class SharingTest {
    public abstract static class User implements Program, Runnable {
        @Nullable
        Object result;

        @Override
        public void wire(Wiring wiring) {
            wiring.create("user", Runnable.class, this);
        }
    }

    public static final class ArraysThatAreRead extends User {
        static final double[][] ROWS = {{1, 2}, {3}};
        static final int[] HANDED = {4};

        private final int[] kept = HANDED;

        static double sum(double[] row) {
            return Arrays.stream(row).sum();
        }

        @Override
        public void run() {
            double[] copy = ROWS[1].clone();
            copy[0]++;
            result = sum(ROWS[0]) + copy[0] + kept[0] + ROWS.length;
        }
    }

    public static final class CollectionsThatAreRead extends User {
        static final Map<String, Integer> HASHED = new HashMap<>(Map.of("a", 1));
        static final TreeMap<String, Integer> SORTED = new TreeMap<>(HASHED);

        @Override
        public void run() {
            for (String key : SORTED.keySet()) {
                result = HASHED.get(key);
            }
            for (Map.Entry<String, Integer> entry : HASHED.entrySet()) {
                result = entry.getKey() + entry.getValue();
            }
        }
    }

    public static final class FrozenValues extends User {
        record Band(String name, List<Integer> limits) {}

        static final Map<String, Set<Band>> BANDS = Map.of("a", Set.of(new Band("low", List.of(1, 2, 3))));
        static final Comparator<Band> ORDER = Comparator.comparing(Band::name);
        static final List<Object> OTHERS = List.of(Pattern.compile("a+"), Optional.of(LocalDate.EPOCH.plusDays(1)));

        @Override
        public void run() {
            result = List.of(BANDS, ORDER, OTHERS);
        }
    }

    public static final class TablesInsideConstants extends User {
        @SuppressWarnings("ImmutableEnumChecker")
        enum Peril {
            WIND(1, 2);

            final int[] zones;

            Peril(int... zones) {
                this.zones = zones;
            }
        }

        static final class Curve {
            static final Curve FLAT = new Curve();

            private final double[] points = {1, 1};
        }

        @Override
        public void run() {
            result = switch (Peril.values()[0]) {
                case WIND -> List.of(Peril.WIND.zones[1], Curve.FLAT, Curve.FLAT.points[0]);
            };
        }
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                ArraysThatAreRead.class,
                CollectionsThatAreRead.class,
                FrozenValues.class,
                TablesInsideConstants.class
            })
    void whatCannotChangeIsNotCopied(Class<? extends User> user) {
        assertThat(groupsCopiedBy(user)).isZero();
    }

    public static final class OneOfTwoOpenTables extends User {
        static final int[] USED = {1};
        static final int[] UNUSED = {2};

        @Override
        public void run() {
            result = List.of(USED.length > 0 ? USED : UNUSED);
        }
    }

    @Test
    void anObjectCopiesOnlyWhatItUses() {
        assertThat(groupsCopiedBy(OneOfTwoOpenTables.class)).isOne();
    }

    private static long groupsCopiedBy(Class<? extends User> user) {
        var object = Verifier.check(ProgramSource.ofClass(user), MemoryInput.EMPTY)
                .objects()
                .getFirst();
        assertThat(object.statics()).isNull();
        var owner = new TaskActivity();
        Activity.enter(owner);
        try {
            ((Runnable) object.state()).run();
        } finally {
            Activity.enter(null);
        }
        return Stream.ofNullable(owner.statics)
                .flatMap(Arrays::stream)
                .filter(Objects::nonNull)
                .count();
    }
}
