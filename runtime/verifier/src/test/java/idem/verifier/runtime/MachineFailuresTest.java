package idem.verifier.runtime;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class MachineFailuresTest {
    @Test
    void oneIsFoundThroughCausesAndSuppressedExceptions() {
        var failure = new OutOfMemoryError();
        var suppressing = new IllegalStateException();
        suppressing.addSuppressed(new AssertionError("wrapped", failure));
        assertThatThrownBy(() -> MachineFailures.rethrowAnyIn(new RuntimeException(suppressing)))
                .isSameAs(failure);
    }

    @Test
    void theErrorsThatAProgramCanCreateAreItsOwn() {
        assertThatCode(() -> MachineFailures.rethrowAnyIn(new Error(new AssertionError())))
                .doesNotThrowAnyException();
    }
}
