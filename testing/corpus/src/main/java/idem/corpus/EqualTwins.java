package idem.corpus;

import idem.api.Idem;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DecimalStyle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherer;

/** Programs in which the JDK's own code asks whether two equal values are one object, which caches and restores change. */
final class EqualTwins {
    private EqualTwins() {}

    @Ends("= [1.0, 2.0, 3.0, 4.0, 3.0, 2.0] [1.0, 5.0]")
    public static final class RangesOfATree extends Scenario {
        @Override
        public Object compute() {
            TreeSet<Double> tree = new TreeSet<>(List.of(1.0, 2.0, 3.0, 4.0, 5.0));
            List<Double> met = new ArrayList<>();
            for (double key : tree.headSet(4.0)) {
                met.add(key + pause(0));
            }
            for (Iterator<Double> keys = tree.subSet(2.0, true, 4.0, true).descendingIterator(); keys.hasNext(); ) {
                met.add(keys.next() + pause(0));
                keys.remove();
            }
            return met + " " + tree;
        }
    }

    @Ends("= ab")
    public static final class RangeOfAConstantTree extends Scenario {
        private static final SortedSet<String> LETTERS =
                Collections.unmodifiableSortedSet(new TreeSet<>(List.of("a", "b", "c", "d")));

        @Override
        public Object compute() {
            StringBuilder met = new StringBuilder();
            for (String letter : LETTERS.headSet("c")) {
                met.append(letter.repeat(pause(1)));
            }
            return met;
        }
    }

    @Ends("= [1000, 1001]")
    public static final class RangeBegunInTheWiring extends Scenario {
        private final Iterator<Integer> keys =
                new TreeSet<>(List.of(1000, 1001, 1002, 1003)).headSet(1002).iterator();

        @Override
        public Object compute() {
            List<Integer> met = new ArrayList<>();
            keys.forEachRemaining(met::add);
            return met;
        }
    }

    @Ends("= [0, 0, 0, 0]")
    public static final class TreeThatHoldsAKeyTwice extends Scenario {
        private int calls;

        private TreeSet<Integer> twins() {
            calls = 0;
            TreeSet<Integer> tree = new TreeSet<>((_, _) -> calls++ % 3 == 0 ? -1 : 1);
            for (int i = 0; i < 9; i++) {
                tree.add(1000);
            }
            pause(0);
            return tree;
        }

        @Override
        public Object compute() {
            SortedSet<Integer> copy = new TreeSet<>(twins());
            return List.of(
                    twins().headSet(5).size(),
                    twins().headSet(5).stream().count(),
                    twins().descendingSet().headSet(5).size(),
                    copy.headSet(5).toArray().length);
        }
    }

    @Ends("= 0 0")
    public static final class CloneOfATreeThatHoldsABoxTwice extends Scenario {
        private int calls;

        @Override
        @SuppressWarnings("unchecked")
        public Object compute() {
            TreeSet<Double> tree = new TreeSet<>((_, _) -> calls++ % 3 == 0 ? -1 : 1);
            tree.addAll(Collections.nCopies(9, 1.5));
            pause(0);
            return ((TreeSet<Double>) tree.clone()).headSet(5.0).stream().count() + " "
                    + tree.headSet(5.0).stream().count();
        }
    }

    @Ends("result.txt = class java.util.PriorityQueue")
    public static final class RemovalsFromAQueue extends Scenario {
        @Override
        public Object compute() {
            Random random = new Random(1);
            PriorityQueue<Integer> queue = new PriorityQueue<>();
            for (int round = 0; round < 8; round++) {
                random.ints(60, 1000, 1012).forEach(queue::add);
                for (Iterator<Integer> elements = queue.iterator(); elements.hasNext(); ) {
                    if ((elements.next() + random.nextInt(3)) % 3 == 0) {
                        elements.remove();
                    }
                }
                pause(round);
            }
            return queue.getClass() + " " + queue;
        }
    }

    @Ends("= 90 met, 43 left")
    public static final class QueueWhoseComparatorNeverTies extends Scenario {
        private int calls;

        @Override
        public Object compute() {
            Random random = new Random(1);
            PriorityQueue<Integer> queue = new PriorityQueue<>((left, right) -> ++calls > 0 && left <= right ? -1 : 1);
            random.ints(90, 1000, 1003).forEach(queue::add);
            List<Integer> met = new ArrayList<>();
            for (Iterator<Integer> elements = queue.iterator(); elements.hasNext(); ) {
                met.add(elements.next());
                if (random.nextInt(3) == 0) {
                    elements.remove();
                }
            }
            random.ints(20, 1000, 1003).forEach(queue::remove);
            return met.size() + " met, " + queue.size() + " left, " + calls + " calls, " + met.hashCode();
        }
    }

    @Ends("= 0")
    public static final class TreeThatHoldsAReferenceTwice extends Scenario {
        private int calls;

        @Override
        public Object compute() {
            TreeSet<Starter> tree = new TreeSet<>((_, _) -> calls++ % 3 == 0 ? -1 : 1);
            for (int i = 0; i < 9; i++) {
                tree.add(Idem.self(Starter.class));
            }
            return tree.headSet(Idem.self(Starter.class)).size();
        }
    }

    @Ends("= [0, 0, 0, 0, -1, -1]")
    public static final class ComparatorThatNeverTies extends Scenario {
        @Override
        public Object compute() {
            Comparator<Object> never = (_, _) -> 1;
            Object[] left = {1000, "text"};
            pause(0);
            Object[] right = {1000, "text"};
            return List.of(
                    Objects.compare(left[0], right[0], never),
                    Objects.compare(left[1], right[1], never),
                    Arrays.compare(left, right, never),
                    Arrays.compare(left, 0, 2, right, 0, 2, never),
                    Arrays.mismatch(left, right, never),
                    Arrays.mismatch(left, 0, 2, right, 0, 2, never));
        }
    }

    @Ends("= 1002 after 2 calls")
    public static final class UpdateThatSetsAnEqualValue extends Scenario {
        private int calls;

        @Override
        public Object compute() {
            AtomicReference<Integer> cell = new AtomicReference<>(999);
            int updated = cell.accumulateAndGet(2, (value, more) -> {
                if (++calls < 5) {
                    cell.set(1000);
                }
                return value + more;
            });
            return updated + " after " + calls + " calls";
        }
    }

    @Ends("= [2020-01-01T00:00+01:07, 2020-01-01T00:00+01:07, 2020-01-01T00:00+01:07]")
    public static final class OffsetAsItsOwnZone extends Scenario {
        private static final ZonedDateTime START = ZonedDateTime.parse("2020-01-01T00:00+01:07");

        @Override
        public Object compute() {
            ZoneOffset offset = START.getOffset();
            LocalDateTime time = START.toLocalDateTime();
            pause(0);
            return List.of(
                    ZonedDateTime.ofStrict(time, offset, START.getZone()),
                    ZonedDateTime.ofInstant(time, offset, START.getZone()),
                    time.atOffset(offset).atZoneSameInstant(START.getZone()));
        }
    }

    @Ends("= true")
    public static final class FunctionsThatTheJdkShares extends Scenario {
        private static List<Object> functions() {
            return List.of(
                    Predicate.isEqual(null),
                    new TreeMap<String, String>().entrySet().spliterator().getComparator(),
                    Collectors.toList(),
                    Collectors.toUnmodifiableList(),
                    Collectors.joining(),
                    Collectors.toCollection(null));
        }

        @Override
        public Object compute() {
            List<Object> before = functions();
            Object sets = Collectors.toSet();
            Object frozenSets = Collectors.toUnmodifiableSet();
            pause(0);
            return before.equals(functions()) + " " + sets.equals(Collectors.toSet()) + " "
                    + frozenSets.equals(Collectors.toUnmodifiableSet());
        }
    }

    @Ends("= true")
    public static final class SharedByAClassThatIsNeverNamed extends Scenario {
        private final Gatherer.Integrator<Void, Object, Object> relay = (_, element, next) -> next.push(element);

        private List<Object> shared() {
            return List.of(Base64.getEncoder(), Base64.getMimeDecoder(), Gatherer.of(relay));
        }

        @Override
        public Object compute() {
            List<Object> before = shared();
            pause(0);
            return before.equals(shared());
        }
    }

    @Ends("= true")
    public static final class CachedDigits extends Scenario {
        private static DecimalStyle digits() {
            return DateTimeFormatter.ISO_DATE.localizedBy(Locale.of("ar", "EG")).getDecimalStyle();
        }

        @Override
        public Object compute() {
            Object before = digits();
            pause(0);
            return before == digits();
        }
    }
}
