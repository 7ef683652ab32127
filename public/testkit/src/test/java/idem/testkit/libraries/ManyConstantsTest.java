package idem.testkit.libraries;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.corpus.Scenario;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.refusal.RefusedException;
import java.time.Duration;
import org.apache.ratis.thirdparty.com.google.protobuf.Timestamp;
import org.junit.jupiter.api.Test;

/** Protobuf has very many constants, which reach much of its code. */
class ManyConstantsTest {
    public static final class Stamp extends Scenario {
        @Override
        public Object compute() {
            return Timestamp.newBuilder().setSeconds(5).build().getSeconds();
        }
    }

    @Test
    void aProgramThatUsesProtobufGetsAVerdict() {
        assertThatThrownBy(() ->
                        Verifier.check(ProgramSource.ofClass(Stamp.class), MemoryInput.EMPTY, Duration.ofMinutes(2)))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("[static-state]");
    }
}
