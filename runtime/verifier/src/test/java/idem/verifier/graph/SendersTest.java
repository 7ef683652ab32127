package idem.verifier.graph;

import static idem.verifier.Verdicts.accepted;
import static idem.verifier.Verdicts.problems;
import static idem.verifier.Verdicts.refusals;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import idem.verifier.refusal.RefusalCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SendersTest {
    interface Sink {
        void put(long key);
    }

    interface MergedSink extends Sink, Merged {}

    static class Store implements Sink {
        @Override
        public void put(long key) {}
    }

    static final class MergedStore extends Store implements MergedSink {}

    static final class PickyStore extends Store implements Selective {
        @Override
        public Sender nextSender() {
            return null;
        }
    }

    record Holder(Object held) implements Sink {
        @Override
        public void put(long key) {}
    }

    public static final class Triangle implements Program {
        @Override
        public void wire(Wiring wiring) {
            Sink c = wiring.create("c", Sink.class, new Store());
            Sink b = wiring.create("b", Sink.class, key -> c.put(key));
            wiring.create("a", Sink.class, new Holder(List.of(b, Map.of("hidden", Optional.of(new Sink[] {c})))));
        }
    }

    @Test
    void aDirectCallRacesWithOneThatGoesRound() {
        assertThat(refusals(Triangle.class)).singleElement().satisfies(refusal -> {
            assertThat(refusal.code()).isEqualTo(RefusalCode.RACING_SENDERS);
            assertThat(refusal.problem()).isEqualTo("c serves in arrival order, but both b and a can send to it");
            int line = Integer.parseInt(refusal.location().replace("SendersTest.java:", ""));
            assertThat(refusal.chain())
                    .containsExactly(
                            "b is given a reference to c at SendersTest.java:" + (line + 1),
                            "a is given a reference to c at SendersTest.java:" + (line + 2));
        });
    }

    public static final class Orderly implements Program {
        @Override
        public void wire(Wiring wiring) {
            Sink merged = wiring.create("merged", MergedSink.class, new MergedStore());
            Sink picky = wiring.create("picky", Sink.class, new PickyStore());
            Sink looped = wiring.declare("looped", Sink.class);
            wiring.create("first", Sink.class, new Holder(List.of(picky, merged, merged, looped)));
            wiring.create("second", Sink.class, new Holder(List.of(merged, picky, wiring.sender(looped))));
            wiring.define(looped, new Holder(List.of(looped, merged)));
            looped.put(1);
        }
    }

    @Test
    void theWiringSelfAndHoldersOfASenderAreNotSenders() {
        assertThat(accepted(Orderly.class).objects())
                .extracting(object -> object.name() + Arrays.toString(object.senders()))
                .containsExactly("merged[2, 3, 4]", "picky[3, 4]", "looped[3]", "first[]", "second[]");
    }

    public static final class AddsLater implements Program {
        @Override
        public void wire(Wiring wiring) {
            Sink target = wiring.create("target", Sink.class, new Store());
            List<Sink> shared = new ArrayList<>();
            wiring.create("early", Sink.class, new Holder(shared));
            shared.add(target);
            wiring.create("late", Sink.class, new Holder(shared));
        }
    }

    @Test
    void aReferenceAddedAfterTheCopyMakesNoEdge() {
        assertThat(accepted(AddsLater.class).objects().getFirst().senders()).containsExactly(2);
    }

    public static final class ManyMistakes implements Program {
        @Override
        public void wire(Wiring wiring) {
            Sink twice = wiring.create("twice", Sink.class, new Store());
            wiring.define(twice, new Store());
            wiring.declare("never", Sink.class);
            Publisher log = wiring.publisher("log.txt");
            wiring.create("a", Sink.class, new Holder(List.of(twice, log)));
            wiring.create("a", Sink.class, new Holder(List.of(twice, log)));
            wiring.create("keeper", Sink.class, new Holder(wiring));
            wiring.create("reader", Sink.class, new Holder(wiring.input()));
            wiring.publisher("../up");
        }
    }

    @Test
    void everyMistakeIsReportedInOnePass() {
        assertThat(problems(ManyMistakes.class))
                .containsExactly(
                        "bad-wiring: twice is defined twice",
                        "bad-wiring: two objects are named a",
                        "leaked-reference: keeper keeps the wiring in its state",
                        "leaked-reference: reader keeps the input in its state",
                        "bad-wiring: \"../up\" is not a pattern of result names",
                        "bad-wiring: never is declared but never defined",
                        "racing-senders: twice serves in arrival order, but both a and a can send to it",
                        "shared-result: both a and a could publish the same result");
    }

    public static final class RacesAndReadsTheClock implements Program {
        @Override
        public void wire(Wiring wiring) {
            Sink target = wiring.create("target", Sink.class, new Store());
            wiring.create("a", Sink.class, _ -> target.put(System.nanoTime())).put(0);
            wiring.create("b", Sink.class, target::put);
        }
    }

    @Test
    void theGraphIsCheckedEvenIfTheCodeIsRefused() {
        assertThat(problems(RacesAndReadsTheClock.class))
                .satisfiesExactly(
                        first -> assertThat(first).contains("nanoTime"),
                        second -> assertThat(second).startsWith("racing-senders"));
    }
}
