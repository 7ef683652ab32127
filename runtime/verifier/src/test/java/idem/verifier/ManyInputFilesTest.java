package idem.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Input;
import idem.api.Program;
import idem.api.Wiring;
import idem.verifier.program.CheckedProgram;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyInputFilesTest {
    public static final class OpensAll implements Program {
        @Override
        public void wire(Wiring wiring) {
            Input input = wiring.input();
            for (String name : input.files()) {
                if (input.has(name + ".bak")
                        || !input.file(name.replace('p', 'P')).name().equals(name)) {
                    throw new IllegalStateException(name);
                }
            }
        }
    }

    @Test
    void theFilesAreNotListedAgainForEachThatIsOpened() {
        List<String> names =
                IntStream.range(1000, 2000).mapToObj(part -> "part-" + part).toList();
        var listings = new AtomicInteger();
        var input = new Input() {
            @Override
            public List<String> files() {
                listings.incrementAndGet();
                return names;
            }

            @Override
            public byte[] bytes(String file) {
                return new byte[1];
            }
        };

        CheckedProgram program = Verifier.check(ProgramSource.ofClass(OpensAll.class), input);

        assertThat(program.wiringInput().opened()).isEqualTo(names);
        assertThat(listings).hasValueLessThan(10);
    }
}
