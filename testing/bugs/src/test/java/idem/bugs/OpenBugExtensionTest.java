package idem.bugs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class OpenBugExtensionTest {
    private interface Marks {
        @OpenBug(name = "wrong-sum", symptom = "the sum")
        void marked();
    }

    @Test
    void theSymptomAbortsTheTest() {
        assertThatThrownBy(() -> failWith(new AssertionError("the sum was 5")))
                .isInstanceOf(TestAbortedException.class)
                .hasMessageContainingAll("wrong-sum", "the sum was 5");
    }

    @Test
    void anyOtherFailureIsAFailure() {
        for (Throwable other :
                new Throwable[] {new AssertionError("no cluster"), new IllegalStateException("the sum")}) {
            assertThatThrownBy(() -> failWith(other)).isSameAs(other);
        }
    }

    @Test
    void aTestThatPassesFails() {
        assertThatThrownBy(() -> OpenBugExtension.judge(mark(), () -> "passed"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("remove this test's @OpenBug");
    }

    private static void failWith(Throwable failure) throws Throwable {
        OpenBugExtension.judge(mark(), () -> {
            throw failure;
        });
    }

    private static OpenBug mark() throws NoSuchMethodException {
        return Marks.class.getMethod("marked").getAnnotation(OpenBug.class);
    }
}
