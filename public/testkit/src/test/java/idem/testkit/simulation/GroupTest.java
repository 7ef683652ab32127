package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Future;
import idem.api.Group;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Replies;
import idem.api.RequestFailedException;
import idem.api.Wiring;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.outcome.History;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import idem.verifier.refusal.RefusedException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupTest {
    private static final int CONTRACTS = 12;

    @Test
    void repliesAreReducedInTheOrderOfAPlainLoopUnderFaults() {
        double forwards = 0;
        double backwards = 0;
        for (int i = 0; i < CONTRACTS; i++) {
            forwards += Contract.lossOf(i, 2);
            backwards += Contract.lossOf(CONTRACTS - 1 - i, 2);
        }
        assertThat(backwards).as("a sum in another order").isNotEqualTo(forwards);

        Subject subject = Workload.sized(RollUp.class).subject();
        assertThat(subject.outcome().reportWithTraces()).isEmpty();
        assertThat(subject.results().get("total.txt")).asString().isEqualTo(Double.toString(forwards));
        assertThat(subject.results().get("rest.txt"))
                .asString()
                .isEqualTo("[1.0, 4.0, 9.0] [] contract 3 has no year -1");
        assertThat(subject.outcome().histories()).map(History::name).contains("contract-0", "contract-11");
        assertThat(Simulation.runWithRoundTrips(subject).violations()).isEmpty();
        assertThat(Campaign.run(subject, 0, 10, 2).failures()).isEmpty();
    }

    @Test
    void aGroupHidesNothingFromTheCheck() {
        assertRefused(TwoHolders.class, RefusalCode.RACING_SENDERS);
        assertRefused(SendsAGroup.class, RefusalCode.LEAKED_REFERENCE);
        assertRefused(ReducesInAStream.class, RefusalCode.CANNOT_WAIT);
    }

    @Test
    void aFailureOrAWaitIsLocatedInTheProgramsOwnCode() {
        Subject subject = Workload.sized(Unlucky.class).subject();
        assertThat(subject.outcome().report())
                .satisfiesExactly(
                        line -> assertThat(line).startsWith("failing halted in run at GroupTest.java:"),
                        line -> assertThat(line).startsWith("stuck waits at GroupTest.java:"));
        assertThat(Simulation.runWithRoundTrips(subject).violations()).isEmpty();
    }

    private static void assertRefused(Class<? extends Program> program, RefusalCode code) {
        assertThatThrownBy(() -> Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY))
                .isInstanceOfSatisfying(RefusedException.class, refused -> {
                    assertThat(refused.refusals()).map(Refusal::code).containsOnly(code);
                    assertThat(refused.refusals())
                            .map(Refusal::location)
                            .allMatch(at -> at.startsWith("GroupTest.java:"));
                });
    }

    public interface Losses {
        void scale(int factor);

        Future<Double> loss(int year);
    }

    public interface Runner {
        void run();
    }

    public interface Report {
        void take(Replies<Double> losses);
    }

    public interface Square {
        Future<Double> get();
    }

    static final class Contract implements Losses {
        private final int index;
        private int factor = 1;

        Contract(int index) {
            this.index = index;
        }

        static double lossOf(int index, int factor) {
            return factor * (index == 0 ? 1e16 : 1.0 / index);
        }

        @Override
        public void scale(int by) {
            factor = by;
        }

        @Override
        public Future<Double> loss(int year) {
            if (year < 0 && index >= 3) {
                throw new IllegalArgumentException("contract " + index + " has no year " + year);
            }
            return Future.of(lossOf(index, factor));
        }
    }

    public static final class RollUp implements Program {
        @Override
        public void wire(Wiring wiring) {
            Group<Losses> contracts = Group.create(wiring, "contract", Losses.class, CONTRACTS, Contract::new);
            Publisher total = wiring.publisher("total.txt");
            Publisher rest = wiring.publisher("rest.txt");
            Report report = wiring.create(
                    "report", Report.class, losses -> total.publish("total.txt", "" + losses.reduce(0.0, Double::sum)));
            wiring.create("portfolio", Runner.class, () -> {
                        contracts.send(contract -> contract.scale(2));
                        report.take(contracts.call(contract -> contract.loss(1)));
                        List<Double> none =
                                Group.<Square>of(List.of()).call(Square::get).toList();
                        rest.publish("rest.txt", squares() + " " + none + " " + firstFailure(contracts));
                    })
                    .run();
        }

        private static List<Double> squares() {
            List<Square> children = new ArrayList<>();
            for (int i = 1; i <= 3; i++) {
                children.add(Idem.spawn(Square.class, (Integer side) -> () -> Future.of(1.0 * side * side), i));
            }
            return Group.of(children).call(Square::get).toList();
        }

        private static String firstFailure(Group<Losses> contracts) {
            try {
                return contracts.call(contract -> contract.loss(-1)).toList().toString();
            } catch (RequestFailedException e) {
                return e.detail();
            }
        }
    }

    public static final class Unlucky implements Program {
        @Override
        public void wire(Wiring wiring) {
            Group<Losses> contracts = Group.create(wiring, "contract", Losses.class, 4, Contract::new);
            wiring.create(
                            "failing",
                            Runner.class,
                            () -> contracts.call(contract -> contract.loss(-1)).toList())
                    .run();
            var _ = wiring.create(
                            "stuck",
                            Square.class,
                            () -> Future.of(Group.of(List.of(Idem.self(Square.class)))
                                    .call(Square::get)
                                    .reduce(0.0, Double::sum)))
                    .get();
        }
    }

    public static final class TwoHolders implements Program {
        @Override
        public void wire(Wiring wiring) {
            Group<Losses> contracts = Group.create(wiring, "contract", Losses.class, 2, Contract::new);
            Group.create(wiring, "holder", Runner.class, 2, i -> () -> contracts.send(contract -> contract.scale(i)))
                    .send(Runner::run);
        }
    }

    public static final class SendsAGroup implements Program {
        public interface Taker {
            void take(Group<Losses> contracts);
        }

        @Override
        public void wire(Wiring wiring) {
            var _ = wiring.create("taker", Taker.class, _ -> {});
        }
    }

    public static final class ReducesInAStream implements Program {
        @Override
        public void wire(Wiring wiring) {
            Group<Losses> contracts = Group.create(wiring, "contract", Losses.class, 2, Contract::new);
            wiring.create(
                            "portfolio",
                            Runner.class,
                            () -> List.of(1, 2).stream()
                                    .map(year -> contracts
                                            .call(contract -> contract.loss(year))
                                            .reduce(0.0, Double::sum))
                                    .forEach(System.out::println))
                    .run();
        }
    }
}
