package idem.verifier.graph;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Publisher;
import idem.api.Sender;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ValueTypesTest {
    enum Side {
        LEFT {},
        RIGHT
    }

    record Pair<A, B>(A first, B second) {}

    sealed interface Tree<T> {
        record Leaf<T>(T value) implements Tree<T> {}

        record Fork<T>(Tree<T> left, Tree<List<T>> right) implements Tree<T> {}
    }

    sealed interface Smuggler {
        record Honest(int value) implements Smuggler {}

        record Hidden<T>(T value) implements Smuggler {}
    }

    sealed interface Ajar {
        non-sealed interface Door extends Ajar {}
    }

    sealed interface OfClasses {
        final class Plain implements OfClasses {}
    }

    record Outer(List<Inner> inners) {}

    record Inner(Runnable action) {}

    interface Values {
        void scalars(Pair<Pair<String, BigDecimal>, Pair<Side, Sender>> value);

        void arrays(Optional<double[][]>[] value);

        void futures(Map<Long, Future<Set<Character>>> value);

        void recursive(Tree<BigInteger> value);

        void wildcard(List<? extends Side> value);

        <T extends Side> void bounded(T value);
    }

    @SuppressWarnings("rawtypes")
    interface NotValues {
        void object(Object value);

        void number(Number value);

        void anyEnum(Enum<?> value);

        void raw(List value);

        void wildcard(List<?> value);

        void lowerBound(List<? super String> value);

        void collection(Collection<String> value);

        void sorted(TreeMap<String, String> value);

        void secondUse(Pair<Pair<String, String>, Pair<String, Object>> value);

        void deep(Tree<Future<StringBuilder[]>> value);

        void ownVariable(Smuggler value);

        void nonSealed(Ajar value);

        void notRecords(OfClasses value);

        void publisher(Publisher value);

        <T> void variable(T value);
    }

    @Test
    void closedTypesAreValues() {
        assertThat(Values.class.getMethods())
                .allSatisfy(method -> assertThat(flawOf(method)).isEmpty());
    }

    @Test
    void typesThatCouldHoldAnythingElseAreNot() {
        assertThat(NotValues.class.getMethods())
                .allSatisfy(method -> assertThat(flawOf(method)).isPresent());
    }

    @Test
    void aFlawShowsTheWayToIt() {
        ValueTypes.Flaw flaw = ValueTypes.flawOf(Outer.class, Map.of()).orElseThrow();
        assertThat(flaw.culprit()).isEqualTo(Runnable.class);
        assertThat(flaw.path()).hasSize(2).last().isEqualTo("Inner.action is a java.lang.Runnable");
    }

    private static Optional<ValueTypes.Flaw> flawOf(Method method) {
        return ValueTypes.flawOf(method.getGenericParameterTypes()[0], Map.of());
    }
}
