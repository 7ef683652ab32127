package idem.verifier.wiring;

import static idem.verifier.Verdicts.accepted;
import static idem.verifier.Verdicts.problems;
import static idem.verifier.Verdicts.refusals;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import idem.api.Future;
import idem.api.Input;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Wiring;
import idem.verifier.MemoryInput;
import idem.verifier.heap.StaticObjects;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class WiringRunTest {
    interface Ledger extends Merged {
        Future<Long> add(long key, List<long[]> amounts);

        default Future<Long> addOne(long key, long... amounts) {
            return add(key, List.of(amounts));
        }
    }

    abstract static class WithLedger implements Program {
        @Override
        public void wire(Wiring wiring) {
            use(wiring.create("ledger", Ledger.class, (key, _) -> Future.of(key)), wiring);
        }

        abstract void use(Ledger ledger, Wiring wiring);
    }

    public static final class Sends extends WithLedger {
        @Override
        void use(Ledger ledger, Wiring wiring) {
            long[] amounts = {1};
            ledger.addOne(9, amounts);
            amounts[0] = 2;
            ledger.mark(100);
            ledger.close();
            ledger.addOne(3, amounts);
        }
    }

    @Test
    void argumentsAreCopiedWhenSentAndMarksAreDropped() {
        assertThat(accepted(Sends.class).requests())
                .extracting(request -> request.future().number() + " " + request.arguments()[0] + " "
                        + Arrays.deepToString(((List<?>) request.arguments()[1]).toArray()))
                .containsExactly("0 9 [[1]]", "1 3 [[2]]");
    }

    public static final class Smuggles extends WithLedger {
        @Override
        @SuppressWarnings("unchecked")
        void use(Ledger ledger, Wiring wiring) {
            ledger.add(0, (List<long[]>) (List<?>) List.of(ledger));
            ledger.add(0, (List<long[]>) (List<?>) List.of(wiring.publisher("a")));
            ledger.add(0, (List<long[]>) (List<?>) List.of(new StringBuilder()));
        }
    }

    @Test
    void anUncheckedCastSmugglesNothing() {
        assertThat(refusals(Smuggles.class))
                .extracting(Refusal::code)
                .containsExactly(RefusalCode.LEAKED_REFERENCE, RefusalCode.LEAKED_REFERENCE, RefusalCode.NOT_A_VALUE);
    }

    public static final class Waits extends WithLedger {
        @Override
        void use(Ledger ledger, Wiring wiring) {
            try {
                ledger.addOne(0).get();
            } catch (IllegalStateException _) {
                wiring.publisher("early.txt").publish("early.txt", "");
            }
        }
    }

    @Test
    void theWiringNeitherWaitsNorPublishes() {
        assertThat(problems(Waits.class))
                .containsExactly(
                        "bad-wiring: the wiring waits for a future, but nothing is served until it returns",
                        "bad-wiring: the wiring publishes early.txt");
    }

    @Test
    void theWiringIsUselessOnceWireHasReturned() {
        Wiring[] kept = new Wiring[1];
        Input[] input = new Input[1];
        Program keeper = wiring -> {
            kept[0] = wiring;
            input[0] = wiring.input();
        };
        WiringRun.of(
                () -> keeper,
                MemoryInput.EMPTY,
                StaticObjects.of(new TreeMap<>(), getClass().getClassLoader()),
                false,
                new WiringRun.Listener(() -> {}, ConcurrentHashMap.newKeySet(), _ -> {}),
                Thread::new);
        assertThatIllegalStateException().isThrownBy(() -> kept[0].declare("late", Ledger.class));
        assertThatIllegalStateException().isThrownBy(input[0]::files);
    }
}
