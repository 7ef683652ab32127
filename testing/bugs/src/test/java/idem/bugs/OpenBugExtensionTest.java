package idem.bugs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class OpenBugExtensionTest {
    private interface Marks {
        @OpenBug(name = "wrong-sum", symptom = "the sum")
        void always();

        @OpenBug(name = "wrong-sum", symptom = "the sum", sometimes = true)
        void sometimes();
    }

    @Test
    void theSymptomAbortsTheTest() {
        assertThatThrownBy(() -> failWith("always", new AssertionError("the sum was 5")))
                .isInstanceOf(TestAbortedException.class)
                .hasMessageContainingAll("wrong-sum", "the sum was 5");
    }

    @Test
    void anyOtherFailureIsAFailure() {
        for (Throwable other :
                new Throwable[] {new AssertionError("no cluster"), new IllegalStateException("the sum")}) {
            assertThatThrownBy(() -> failWith("always", other)).isSameAs(other);
            assertThatThrownBy(() -> failWith("sometimes", other)).isSameAs(other);
        }
    }

    @Test
    void aTestMayPassOnlyIfItsBugShowsSometimes() throws Throwable {
        OpenBugExtension.judge(mark("sometimes"), () -> "passed");

        assertThatThrownBy(() -> OpenBugExtension.judge(mark("always"), () -> "passed"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("remove this test's @OpenBug");
    }

    private static void failWith(String mark, Throwable failure) throws Throwable {
        OpenBugExtension.judge(mark(mark), () -> {
            throw failure;
        });
    }

    private static OpenBug mark(String name) throws NoSuchMethodException {
        return Marks.class.getMethod(name).getAnnotation(OpenBug.class);
    }
}
