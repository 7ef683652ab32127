package idem.engine.skipping;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Program;
import idem.api.Wiring;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FingerprinterTest {
    public interface Pricer {
        Future<Long> quote(long policy);
    }

    public interface Book {
        void add(List<Future<Long>> quotes);
    }

    public static final class Quotes implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pricer pricer = wiring.create("pricer", Pricer.class, policy -> Future.of(policy));
            List<Future<Long>> quotes = new ArrayList<>();
            for (int policy = 0; policy < 400_000; policy++) {
                quotes.add(pricer.quote(policy));
            }
            wiring.create("book", Book.class, _ -> {}).add(quotes);
        }
    }

    /** It takes seconds. A search among the earlier requests for each future would take half an hour. */
    @Test
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aWiringMayPassOnVeryManyFuturesOfOneObject() {
        var program = Verifier.check(ProgramSource.ofClass(Quotes.class), MemoryInput.EMPTY);

        assertThat(new Fingerprinter(program).encodeWith(Map.of())).isNotEmpty();
    }
}
