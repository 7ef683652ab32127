package idem.cluster.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.node.threads.FairPool;
import idem.cluster.node.threads.RunWorkers;
import idem.cluster.node.threads.Workers;
import idem.engine.host.MemoryHistory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Runs 1, 7 and 8 are hosted in each of a node's lives. */
class CrashLoopGuardTest {
    private static final Map<Long, Long> TAGS = Map.of(1L, 101L, 7L, -107L, 8L, 108L);

    @AutoClose
    private final FairPool pool = new FairPool(Workers.threads(2), System::nanoTime);

    @Test
    void aRestartCountsOnlyAgainstARunThatWasOnTheCores() {
        String once = noteLeftDuring("", 7);
        assertThat(historyOf(7, once).restarts()).isOne();

        String afterTheSame = noteLeftDuring(once, 7);
        assertThat(historyOf(7, afterTheSame).restarts()).isEqualTo(2);
        assertThat(historyOf(1, afterTheSame).restarts()).isZero();

        String afterAnother = noteLeftDuring(once, 8);
        assertThat(historyOf(7, afterAnother).restarts()).isOne();
        assertThat(historyOf(8, afterAnother).restarts()).isOne();
    }

    @Test
    void twoRunsCannotHideBehindEachOther() {
        String together = noteLeftDuring(noteLeftDuring("", 7, 8), 7, 8);
        assertThat(historyOf(7, together).restarts()).isEqualTo(2);
        assertThat(historyOf(8, together).restarts()).isEqualTo(2);

        String inTurn = noteLeftDuring(noteLeftDuring(noteLeftDuring("", 7), 8), 7);
        assertThat(historyOf(7, inTurn).restarts()).isEqualTo(2);
    }

    @Test
    void tasksThatMustRunInTurnStillDoAfterAFurtherRestart() {
        String note = noteLeftDuring("-107x0s,", 8);

        assertThat(historyOf(7, note).economizes()).isTrue();
        assertThat(historyOf(8, note).economizes()).isFalse();
    }

    @Test
    void aRunThatHasBeenThroughTheQueueBeginsAfresh() {
        var suspects = new CrashLoopGuard(noteLeftDuring("", 7));
        suspects.follow(Map.of(7L, 207L));

        assertThat(suspects.add(7, new RunWorkers(pool)).restarts()).isZero();
    }

    @Test
    void theShardsThatWereToBlameAreKeptUntilAHostHasThem() {
        String note =
                new CrashLoopGuard("101x0s,-107x1:12:0:3,").noteForNextLife().toString();

        assertThat(historyOf(7, note).culprits()).isEqualTo(new MemoryHistory.Tenants(12, List.of(0, 3)));
        assertThat(historyOf(1, note).culprits()).isNull();
    }

    private MemoryHistory historyOf(long run, String note) {
        return lifeAfter(note).add(run, new RunWorkers(pool));
    }

    private CrashLoopGuard lifeAfter(String note) {
        var suspects = new CrashLoopGuard(note);
        suspects.follow(TAGS);
        TAGS.keySet().forEach(run -> suspects.add(run, new RunWorkers(pool)));
        return suspects;
    }

    private String noteLeftDuring(String lastNote, long... busyRuns) {
        CrashLoopGuard suspects = lifeAfter(lastNote);
        var steps = new Phaser(1 + busyRuns.length);
        for (long run : busyRuns) {
            var busy = new RunWorkers(pool);
            suspects.add(run, busy);
            busy.execute(() -> {
                steps.arriveAndAwaitAdvance();
                steps.arriveAndAwaitAdvance();
            });
        }
        steps.arriveAndAwaitAdvance();
        suspects.suspectRuns(true);
        steps.arriveAndAwaitAdvance();
        return suspects.noteForNextLife().toString();
    }
}
