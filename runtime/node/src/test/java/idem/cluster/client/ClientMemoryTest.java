package idem.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.protocol.LedgerPosition;
import idem.cluster.transport.ClusterGeneration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientMemoryTest {
    private static final String FOOLED = "the client accepts the older state";

    private final List<String> warnings = new CopyOnWriteArrayList<>();

    @TempDir
    Path home;

    @Test
    void clientsThatShareItNeverReadLessThanAnyOfThemHasSeen() {
        var ledger = new AtomicLong();
        var answered = new AtomicLong();
        Runnable client = () -> {
            ClientMemory memory = memory();
            for (int request = 0; request < 200; request++) {
                long least = answered.get();
                List<LedgerPosition> seen = memory.read();
                assertThat(seen.stream()
                                .mapToLong(LedgerPosition::version)
                                .max()
                                .orElse(0))
                        .isGreaterThanOrEqualTo(least);
                long version = ledger.addAndGet(request % 2);
                memory.replace(seen, new LedgerPosition(0, -7, version));
                answered.accumulateAndGet(version, Math::max);
            }
        };

        Stream.generate(() -> CompletableFuture.runAsync(client, Thread.ofPlatform()::start))
                .limit(4)
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(memory().read()).contains(new LedgerPosition(0, -7, 400)).hasSizeLessThanOrEqualTo(4);
        assertThat(warnings).isEmpty();
    }

    @Test
    void twoHistoriesThatAreMetAtOnceBothStay() {
        var common = new LedgerPosition(0, 1, 5);
        var one = new LedgerPosition(0, 2, 9);
        var other = new LedgerPosition(0, 3, 7);
        memory().replace(List.of(), common);

        memory().replace(List.of(common), one);
        memory().replace(List.of(common), other);

        assertThat(memory().read()).containsExactlyInAnyOrder(one, other);
    }

    @Test
    void anInterruptIsNoFaultOfTheFolder() {
        Thread.currentThread().interrupt();
        try {
            memory().replace(List.of(), new LedgerPosition(0, 1, 5));
        } finally {
            Thread.interrupted();
        }

        assertThat(warnings).isEmpty();
    }

    /** A file in the folder's place keeps even root from writing. */
    @Test
    void withoutAFolderAClientWarnsOnceAndRemembersWhileItLives() throws IOException {
        Files.createFile(home.resolve("seen"));

        for (ClientMemory memory : List.of(memory(), new ClientMemory(null, warnings::add))) {
            memory.replace(memory.read(), new LedgerPosition(0, 1, 5));
            memory.replace(memory.read(), new LedgerPosition(0, 1, 6));
            assertThat(memory.read()).containsExactly(new LedgerPosition(0, 1, 6));
        }

        assertThat(warnings).hasSize(2).allMatch(warning -> warning.contains("XDG_STATE_HOME"));
    }

    @Test
    @OpenBug(name = "restore-passes-for-a-later-state", symptom = FOOLED)
    void aLeaderThatGoesBackWithItsMemoryDoesNotReachWhatItHadShown() {
        Ledger snapshot = Ledger.EMPTY.apply(new Entry.TermBegun(1));
        var seen = LedgerPosition.of(snapshot.apply(new Entry.SkipRuns(5)));

        assertThat(seen.isReachedBy(snapshot.apply(new Entry.SkipRuns(0))))
                .as(FOOLED)
                .isFalse();
    }

    @Test
    @OpenBug(name = "restore-passes-for-a-later-state", symptom = FOOLED)
    void norDoesABackupOfAnEarlierRecoveryWhoseClockWasAhead() {
        Ledger common = Ledger.EMPTY.apply(new Entry.TermBegun(1));
        Ledger abandoned = common.apply(new Entry.TermBegun(3))
                .apply(new Entry.EndRecovery(ClusterGeneration.FIRST, false, 9_000));
        var seen = LedgerPosition.of(common.apply(new Entry.TermBegun(5))
                .apply(new Entry.EndRecovery(ClusterGeneration.FIRST, false, 2_000)));

        assertThat(seen.isReachedBy(abandoned)).as(FOOLED).isFalse();
    }

    private ClientMemory memory() {
        return new ClientMemory(home.resolve("seen"), warnings::add);
    }
}
