package idem.verifier.wiring;

import static idem.verifier.Verdicts.accepted;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Wiring;
import idem.verifier.heap.StaticObjects;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class StateCopyTest {
    private static final StaticObjects JDK_ONLY =
            StaticObjects.of(new TreeMap<>(), StateCopyTest.class.getClassLoader());

    @SuppressWarnings("unchecked")
    private static <T> T copy(T original) {
        return (T) new StateCopy(original, JDK_ONLY).result();
    }

    record Primitives(boolean z, byte b, char c, short s, int i, long j, float f, double d) {}

    @Test
    void primitivesOfEveryWidthSurvive() {
        Primitives original =
                new Primitives(true, (byte) -2, '\uffee', (short) -3, -4, Long.MIN_VALUE + 5, -0f, 1e-310);
        assertThat(copy(original)).isEqualTo(original).isNotSameAs(original);
    }

    @Test
    void aliasesStayAliasesAndNothingMutableIsShared() {
        int[] counts = {1};
        IntSupplier next = () -> counts[0]++;
        Object[] original = {counts, next, null};
        original[2] = original;
        Object[] copy = copy(original);
        ((IntSupplier) copy[1]).getAsInt();
        assertThat((int[]) copy[0]).containsExactly(2);
        assertThat(counts).containsExactly(1);
        assertThat(copy[2] == copy).isTrue();
    }

    record Walk(Iterator<Integer> iterator, Set<Integer> set) {}

    @Test
    void aLiveIteratorGoesOnThroughTheCopyInTheSameOrder() {
        Set<Integer> set = new HashSet<>(4096);
        new Random(1).ints(50, 0, 100_000).forEach(set::add);
        Walk original = new Walk(set.iterator(), set);
        original.iterator().next();
        Walk copy = copy(original);
        Integer second = copy.iterator().next();
        copy.iterator().remove();
        assertThat(second).isEqualTo(original.iterator().next());
        assertThat(copy.set())
                .containsExactlyElementsOf(
                        set.stream().filter(n -> !n.equals(second)).toList());
    }

    @Test
    void theJdksMarkersKeepTheirIdentity() {
        assertThat(copy(new HashSet<>(Set.of("a"))).remove("a")).isTrue();
        assertThat(copy(new TreeSet<>(Set.of("a"))).remove("a")).isTrue();
        assertThat(copy(List.of("only"))).containsExactly("only");
        assertThat(copy(Set.of("only"))).containsExactly("only");
        Map<Thread.State, String> nulls = new EnumMap<>(Thread.State.class);
        nulls.put(Thread.State.NEW, null);
        assertThat(copy(nulls).get(Thread.State.NEW)).isNull();
    }

    @Test
    void aLongChainNeedsNoStack() {
        LinkedList<Integer> chain = new LinkedList<>(Collections.nCopies(500_000, 7));
        assertThat(copy(chain).equals(chain)).isTrue();
    }

    @Test
    void whatBelongsToTheJvmIsReportedRatherThanCopied() {
        assertThat(new StateCopy(List.of(Thread.currentThread()), JDK_ONLY).uncopyable())
                .isSameAs(Thread.currentThread());
    }

    enum Colour {
        RED {}
    }

    static final class Constant {}

    public static final class HoldsConstants implements Program {
        private static final List<Constant> TABLE = List.of(new Constant(), new Constant());

        @Override
        public void wire(Wiring wiring) {
            wiring.create("holder", Runnable.class, new Holder(Colour.RED, TABLE.get(1)));
        }

        record Holder(Colour colour, Constant constant) implements Runnable {
            @Override
            public void run() {}

            @Override
            public String toString() {
                return String.valueOf(colour == Colour.RED && constant == TABLE.get(1));
            }
        }
    }

    @Test
    void whatStaticFieldsLeadToKeepsItsIdentity() {
        assertThat(accepted(HoldsConstants.class).objects().getFirst().state()).hasToString("true");
    }
}
