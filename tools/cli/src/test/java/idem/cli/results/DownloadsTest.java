package idem.cli.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cli.report.ResultsReport;
import idem.cluster.client.ClusterException;
import idem.cluster.client.Interruptibly;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class DownloadsTest {
    @Test
    void resultsWhoseHoldersAreDownAreWaitedForOnceAndTheOthersAreFetched(@TempDir Path folder) throws IOException {
        OutOption out = CommandLine.populateCommand(new OutOption(), "--out", folder.toString());
        Predicate<BlobRef> isLive = blob -> blob.holders().contains(1);
        var waits = new AtomicInteger();
        try (var downloads = new Downloads(
                blob -> {
                    if (isLive.test(blob)) {
                        return new byte[1];
                    }
                    waits.incrementAndGet();
                    throw new ClusterException("could not fetch it in 60 s");
                },
                isLive,
                false)) {
            for (int i = 0; i <= 60; i++) {
                downloads.start(new SavedResult("r" + i, new BlobRef("0".repeat(64), 1, List.of(i / 60))), out);
            }

            assertThat(downloads.awaitSurvivors().values()).hasSize(60).containsOnly(ResultsReport.UNREACHABLE);
        }

        assertThat(waits).hasValueLessThanOrEqualTo(4);
        assertThat(folder.resolve("r60")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anInterruptEndsADownloadThatWaitsAndFreesItsDraft(boolean awaitsAll, @TempDir Path folder) throws Exception {
        OutOption out = CommandLine.populateCommand(new OutOption(), "--out", folder.toString());
        var chunk = new BlobRef(Sha256.of(new byte[1]), 1, List.of(0));
        var large = SavedResult.of("large", Sha256.of(new byte[2]), List.of(chunk, chunk));
        var asked = new CountDownLatch(1);
        Function<BlobRef, byte[]> outage = _ -> {
            asked.countDown();
            return Interruptibly.join(new CompletableFuture<>());
        };
        try (var downloads = new Downloads(outage, _ -> true, false)) {
            downloads.start(large, out);
            asked.await();
            Thread.currentThread().interrupt();

            assertThatThrownBy(awaitsAll ? downloads::awaitAll : downloads::awaitSurvivors)
                    .hasMessageContaining("interrupted");
        }
        assertThat(Thread.interrupted()).isTrue();

        ChunkCopier.copy(large, _ -> new byte[1], out);
        assertThat(folder.resolve("large")).hasSize(2);
    }

    @Test
    void resultsThatGaveUpInAnOutageAreFetchedOnceItIsOver(@TempDir Path folder) throws IOException {
        OutOption out = CommandLine.populateCommand(new OutOption(), "--out", folder.toString());
        var blob = new BlobRef("0".repeat(64), 1, List.of(0));
        var tries = new AtomicInteger();
        try (var downloads = new Downloads(
                _ -> {
                    if (tries.incrementAndGet() == 1) {
                        throw new ClusterException("no leader answered in 60 s");
                    }
                    return new byte[1];
                },
                _ -> true,
                true)) {
            downloads.start(new SavedResult("during", blob), out);
            assertThat(downloads.awaitFailures()).containsExactly("during");
            downloads.start(new SavedResult("after", blob), out);

            assertThat(downloads.awaitSurvivors()).isEmpty();
        }

        assertThat(folder.resolve("during")).hasSize(1);
    }

    @Test
    void anOutageThatLastsEndsAReadersDownloadWithItsCause(@TempDir Path folder) {
        OutOption out = CommandLine.populateCommand(new OutOption(), "--out", folder.toString());
        var waits = new AtomicInteger();
        try (var downloads = new Downloads(
                _ -> {
                    waits.incrementAndGet();
                    throw new ClusterException("no leader answered in 60 s");
                },
                _ -> true,
                true)) {
            for (int i = 0; i < 200; i++) {
                downloads.start(new SavedResult("r" + i, new BlobRef("0".repeat(64), 1, List.of(0))), out);
            }

            assertThatThrownBy(downloads::awaitSurvivors).hasMessageContaining("no leader answered");
        }
        assertThat(waits).hasValueBetween(12, 16);
    }

    /** Repair may have put it on disks that the listing does not name. */
    @Test
    void aResultThatIsTriedAgainLaterIsAskedForAgain(@TempDir Path folder) throws IOException {
        OutOption out = CommandLine.populateCommand(new OutOption(), "--out", folder.toString());
        var result = new SavedResult("r", new BlobRef("0".repeat(64), 1, List.of(0)));
        var tries = new AtomicInteger();
        try (var downloads = new Downloads(
                _ -> {
                    if (tries.incrementAndGet() == 1) {
                        throw new ClusterException("could not fetch it in 60 s");
                    }
                    return new byte[1];
                },
                _ -> false,
                false)) {
            downloads.start(result, out);
            assertThat(downloads.awaitFailures()).containsExactly("r");

            downloads.start(result, out);
            downloads.awaitAll();
        }

        assertThat(folder.resolve("r")).hasSize(1);
    }
}
