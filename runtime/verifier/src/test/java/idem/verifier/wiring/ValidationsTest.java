package idem.verifier.wiring;

import static idem.verifier.Verdicts.accepted;
import static idem.verifier.Verdicts.problems;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Future;
import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.Program;
import idem.api.Wiring;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.input.FileContent;
import idem.verifier.input.RandomAccessInput;
import idem.verifier.program.WiredObject;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ValidationsTest {
    public interface Counter {
        Future<Integer> count();
    }

    public static final class ChecksTwice implements Program {
        @Override
        public void wire(Wiring wiring) {
            InputFile data = wiring.input().file("data");
            wiring.validate(() -> {
                for (int at = 0; at < data.size(); at++) {
                    if (data.read(at, 1)[0] != 0) {
                        throw new InvalidInputException("data", "byte " + at + " is set");
                    }
                }
            });
            wiring.validate(() -> {
                throw new InvalidInputException("data", "the quicker check fails too");
            });
        }
    }

    @Test
    void theFirstCheckGivenCountsHoweverSlowItIs() {
        byte[] data = new byte[1_000_000];
        data[data.length - 1] = 1;

        assertThatThrownBy(() ->
                        Verifier.check(ProgramSource.ofClass(ChecksTwice.class), new MemoryInput(Map.of("data", data))))
                .isInstanceOf(InvalidInputException.class)
                .hasMessage("data: byte 999999 is set");
    }

    public static final class OpensWhileItChecks implements Program {
        @Override
        public void wire(Wiring wiring) {
            InputFile first = wiring.input().file("first");
            wiring.validate(() -> first.read(0, 1));
            wiring.input().file("second");
        }
    }

    @Test
    void aCheckRunsBesideTheWiringAndItsFileIsNotTheRuns() {
        var reading = new CompletableFuture<Void>();
        var opening = new CompletableFuture<Void>();
        // Each of the two waits until the other is under way.
        var input = new RandomAccessInput() {
            @Override
            public List<String> files() {
                return List.of("first", "second");
            }

            @Override
            public FileContent open(String name) {
                if (name.equals("second")) {
                    opening.complete(null);
                    reading.join();
                }
                return new FileContent() {
                    @Override
                    public long size() {
                        return 1;
                    }

                    @Override
                    public void read(long position, byte[] into, int offset, int length) {
                        reading.complete(null);
                        opening.join();
                    }
                };
            }
        };

        assertThat(Verifier.check(ProgramSource.ofClass(OpensWhileItChecks.class), input)
                        .input()
                        .files())
                .isEmpty();
    }

    public static final class RacesWithItsCheck implements Program {
        @Override
        public void wire(Wiring wiring) {
            int[] shared = {0};
            for (int round = 0; round < 1000; round++) {
                int before = shared[0];
                wiring.validate(() -> {
                    if (shared[0]-- != before) {
                        throw new IllegalStateException("it saw a later change");
                    }
                });
                shared[0]++;
            }
            wiring.create("counted-" + shared[0], Counter.class, () -> Future.of(0));
        }
    }

    @Test
    void neitherSeesWhatTheOtherChanges() {
        assertThat(accepted(RacesWithItsCheck.class).objects())
                .extracting(WiredObject::name)
                .containsExactly("counted-1000");
    }

    public static final class Leaks implements Program {
        @Override
        public void wire(Wiring wiring) {
            Counter counter = wiring.create("counter", Counter.class, () -> Future.of(0));
            wiring.validate(counter::count);
            wiring.validate(() -> wiring.publisher("late"));
        }
    }

    @Test
    void aCheckCanNeitherSendNorWire() {
        assertThat(problems(Leaks.class))
                .hasSize(2)
                .allMatch(problem -> problem.startsWith("leaked-reference: the check that Wiring.validate"));
    }

    public static final class Waits implements Program {
        @Override
        public void wire(Wiring wiring) {
            Future<Integer> count =
                    wiring.create("counter", Counter.class, () -> Future.of(0)).count();
            wiring.validate(count::get);
        }
    }

    @Test
    void norCanItWait() {
        assertThat(problems(Waits.class)).anyMatch(problem -> problem.contains("the wiring waits for a future"));
    }
}
