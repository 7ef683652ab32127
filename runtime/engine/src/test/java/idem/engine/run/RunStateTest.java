package idem.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.BlobRef;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunStateTest {
    @Test
    void aReplayThatDisagreesFailsTheRunWithoutVouchingForWhatWasSaved() {
        RunState state = RunState.submitted(blob("plan"), List.of(), 1)
                .apply(saving("first"))
                .apply(saving("second"));

        assertThat(state.phase()).isEqualTo(Phase.FAILED);
        assertThat(state.results()).containsExactly(new SavedResult("answer", blob("first")));
        assertThat(state.error())
                .contains("answer with other bytes", "may be the wrong one", "idem verify")
                .doesNotContain("stands");
    }

    private static RunCommand saving(String hash) {
        return new RunCommand.Save(0, 0, List.of(new SavedResult("answer", blob(hash))), List.of());
    }

    private static BlobRef blob(String hash) {
        return new BlobRef(hash, 1, List.of(0, 1, 2));
    }
}
