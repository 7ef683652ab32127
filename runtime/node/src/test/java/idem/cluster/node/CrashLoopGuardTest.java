package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CrashLoopGuardTest {
    @Test
    void onlyARunThatWasOnTheCoresInTwoLivesInARowIsBlamed() {
        long once = noteLeftDuring(7, 0);
        assertThat(new CrashLoopGuard(once).hasFilledTheHeapTwice(7)).isFalse();

        CrashLoopGuard afterTheSame = new CrashLoopGuard(noteLeftDuring(7, once));
        assertThat(afterTheSame.hasFilledTheHeapTwice(7)).isTrue();
        assertThat(afterTheSame.hasFilledTheHeapTwice(1)).isFalse();

        CrashLoopGuard afterAnother = new CrashLoopGuard(noteLeftDuring(8, once));
        assertThat(afterAnother.hasFilledTheHeapTwice(7)).isFalse();
        assertThat(afterAnother.hasFilledTheHeapTwice(8)).isFalse();
    }

    /** Run 1 is hosted too, and is at rest. */
    private static long noteLeftDuring(long run, long lastNote) {
        try (var pool = new FairPool(Workers.threads(1), System::nanoTime)) {
            CrashLoopGuard suspects = new CrashLoopGuard(lastNote);
            RunWorkers busy = new RunWorkers(pool);
            suspects.add(1, new RunWorkers(pool));
            suspects.add(run, busy);
            return CompletableFuture.supplyAsync(suspects::noteForNextLife, busy)
                    .join();
        }
    }

    @Test
    @OpenBug(name = "one-large-object-takes-node-after-node", symptom = "the nodes' next lives")
    void aRunThatHasRestartedThreeNodesOnceEachIsFailed() {
        List<CrashLoopGuard> nextLives = List.of(new CrashLoopGuard(7), new CrashLoopGuard(7), new CrashLoopGuard(7));

        assertThat(nextLives).as("the nodes' next lives").anyMatch(node -> node.hasFilledTheHeapTwice(7));
    }
}
