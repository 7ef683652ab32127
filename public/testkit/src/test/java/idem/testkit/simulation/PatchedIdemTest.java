package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class PatchedIdemTest {
    public static void nothing() {}

    @Test
    void aPatchThatDoesNotApplyFailsBeforeTheTrial() {
        assertThatThrownBy(() -> run(Patch.emptied("idem/engine/tasks/TaskQueue", "absent")))
                .hasMessageContaining("TaskQueue.absent, to be patched");
        assertThatThrownBy(() -> run(Patch.emptied("idem/engine/tasks/Absent", "promote")))
                .isInstanceOf(ClassNotFoundException.class);
    }

    private static void run(Patch patch) throws ReflectiveOperationException {
        PatchedIdem.run(List.of(patch), PatchedIdemTest.class, "nothing");
    }
}
