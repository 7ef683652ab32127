package idem.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import idem.engine.ports.BlobRef;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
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

    @Test
    void savingAResultCostsLittleHoweverManyCameBefore() {
        List<SavedResult> many = IntStream.range(0, 200_000)
                .mapToObj(n -> new SavedResult("result-" + n, blob("hash" + n)))
                .toList();
        RunState state =
                RunState.submitted(blob("plan"), List.of(), 1).apply(new RunCommand.Save(0, 0, many, List.of()));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        RunState next = state.apply(saving("last"));

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100_000);
        assertThat(next.results().subList(0, many.size())).isEqualTo(many).isEqualTo(state.results());
        assertThat(next.results().getLast().name()).isEqualTo("answer");
    }

    private static RunCommand saving(String hash) {
        return new RunCommand.Save(0, 0, List.of(new SavedResult("answer", blob(hash))), List.of());
    }

    private static BlobRef blob(String hash) {
        return new BlobRef(hash, 1, List.of(0, 1, 2));
    }
}
