package idem.cluster.index;

import static idem.cluster.index.ModelLeader.stoppedRun;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Holds;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NumberRanges;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.Safeguards;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.IndexSummary;
import idem.cluster.store.DurableFiles;
import idem.cluster.store.ResultLabel;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexExchangeTest {
    @TempDir
    Path folder;

    @Test
    void aSmallRunCostsNoMoreBytesBesideManyKeptRunsThanBesideFew() throws IOException {
        assertThat(bytesForASmallRunBeside(10_000)).isLessThan(bytesForASmallRunBeside(10) * 3 / 2);
    }

    @Test
    void aWorkerWhoseTombstoneIsNotTakenStillCatchesUpAndIsNotSentThatRunAgain() throws IOException {
        var index = ResultIndex.open(folder.resolve("index"), new DurableFiles(folder.resolve("blobs")));
        Ledger restored = ledgerOf(3);
        var _ = new ModelLeader(index, restored).catchUp();
        index.keepTombstones(
                new Tombstones(new TreeMap<>(), Set.of("run1"), NumberRanges.EMPTY, Safeguards.NONE, Holds.NONE));
        var _ = index.compact();
        var leader = new ModelLeader(index, restored).apply(stoppedRun("later", 2));
        leader.hearsAWorker = true;

        for (int round = 0; round < 10; round++) {
            var _ = leader.answerOnce();
        }

        assertThat(leader.ledger.runWithIdentity("run1")).isPresent();
        assertThat(leader.answerOnce()).isEqualTo(IndexExchange.Lag.SMALL);
        assertThat(index.isReconciled()).isTrue();
        assertThat(index.names("later/1")).isTrue();
    }

    private long bytesForASmallRunBeside(int kept) throws IOException {
        var leader = new ModelLeader(new ResultIndex(folder.resolve("index" + kept)), ledgerOf(kept));
        for (int run = 0; run < kept; run += 100) {
            leader.apply(hold("run" + run));
        }
        var _ = leader.catchUp();
        return leader.apply(stoppedRun("small", 1)).catchUp();
    }

    @Test
    void neitherANewLeaderNorARestartCostsAListOfTheRuns() throws IOException {
        Path file = folder.resolve("index");
        Ledger ledger = ledgerOf(2000);
        var _ = new ModelLeader(new ResultIndex(file), ledger).catchUp();

        var next = new ModelLeader(new ResultIndex(file), ledger);

        assertThat(next.catchUp()).isLessThan(200);
        assertThat(next.report).isEqualTo(IndexSummary.EMPTY);
    }

    @Test
    void aNodeThatJoinsNamesItsFinishedRunsInAFewBytesWhichStillShowALedgerThatIsBehind() throws IOException {
        var index = new ResultIndex(folder.resolve("index"));
        var blob = new BlobRef("hash", 1, List.of(0));
        Ledger ledger = Ledger.EMPTY;
        List<Ledger> behind = new ArrayList<>();
        for (int run = 1; run <= 500; run++) {
            behind.add(ledger);
            ledger = ledger.apply(
                    new Entry.Submit("run" + run, Origin.UNKNOWN, RunState.submitted(blob, List.of(), 1), 1));
            behind.add(ledger);
            behind.add(ledger.apply(new Entry.Advance(run, new RunCommand.Cancel())));
            ledger = ledger.apply(new Entry.Advance(run, new RunCommand.Finish(blob)));
        }
        var _ = new ModelLeader(index, ledger).catchUp();

        IndexSummary brief = index.briefSummary();

        assertThat(RecordCodec.of(IndexSummary.class).encode(brief)).hasSizeLessThan(50);
        assertThat(behind).allMatch(brief::mayExceed);
        assertThat(List.of(ledger, ledger.apply(new Entry.Delete("run7")), ledger.apply(stoppedRun("later", 1))))
                .noneMatch(brief::mayExceed);
    }

    @Test
    void aHoldAppendsNoListingAgainAndRewritesNothing() throws IOException {
        Path file = folder.resolve("index");
        var index = new ResultIndex(file);
        var leader = new ModelLeader(index, Ledger.EMPTY.apply(stoppedRun("large", 5000)));
        var _ = leader.catchUp();
        long before = Files.size(file);

        var _ = leader.apply(hold("large")).catchUp();

        assertThat(Files.size(file) - before).isLessThan(500);
        assertThat(index.needsCompacting()).isFalse();
        assertThat(RunListing.byRun(ResultIndex.read(file))
                        .getFirst()
                        .lifecycle()
                        .hold())
                .isEqualTo("audit");
    }

    @Test
    void aReportIsTakenThoughRunsAreDeletedBeforeEveryAnswer() throws IOException {
        var index = new ResultIndex(folder.resolve("index"));
        Ledger ledger = ledgerOf(600);
        var _ = new ModelLeader(index, ledger.apply(stoppedRun("forgotten", 1))).catchUp();
        var leader = new ModelLeader(index, ledger);

        for (int round = 0; round < 2; round++) {
            var _ = leader.apply(new Entry.Delete("run" + round)).answerOnce();
        }

        assertThat(Objects.requireNonNull(leader.report).known()).containsOnlyKeys("forgotten");
    }

    @Test
    void aReportIsTakenThoughTheDiskHasNoRoomForHolds() throws IOException {
        var isFull = new AtomicBoolean();
        RecordLog file = RecordLog.in(folder.resolve("index"));
        var index = new ResultIndex((RecordLog) Proxy.newProxyInstance(
                RecordLog.class.getClassLoader(), new Class<?>[] {RecordLog.class}, (_, method, arguments) -> {
                    if (isFull.get() && method.getName().equals("append")) {
                        throw new IOException("No space left on device");
                    }
                    return method.invoke(file, arguments);
                }));
        Ledger ledger = ledgerOf(20);
        var _ = new ModelLeader(index, ledger).catchUp();
        isFull.set(true);
        var leader = new ModelLeader(index, ledger.apply(hold("run3")));

        for (int round = 0; round < 3; round++) {
            assertThatThrownBy(leader::answerOnce).hasMessageContaining("No space");
        }

        assertThat(leader.report).isEqualTo(IndexSummary.EMPTY);
    }

    @Test
    void theResultsThatARunNeverSavedLeaveTheHeapWithItsEnd() throws IOException {
        var run = new Knowledge();
        var unsaved = new SavedResult("unsaved", new BlobRef("hash", 1, List.of()));
        RunListing end =
                Ledger.EMPTY.apply(stoppedRun("run", 1)).runs().getFirst().listing();
        run.add(end.only(List.of(), List.of(unsaved)), false);
        var reference = new WeakReference<>(unsaved);
        unsaved = null;

        run.add(end, true);

        System.gc();
        assertThat(reference.get()).isNull();
        assertThat(run.hasEnd()).isTrue();
    }

    /** The ledger goes back, and on in other ways, as after restores. So does the disk. A report of all runs is the judge. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyReportThatIsTakenSaysWhatOneOfAllRunsWould(int seed) throws IOException {
        var random = new Random(seed);
        Path file = folder.resolve("index");
        var index = new ResultIndex(file);
        var leader = new ModelLeader(index, ledgerOf(300));
        var _ = leader.catchUp();
        List<Ledger> ledgers = new ArrayList<>(List.of(leader.ledger));
        List<byte[]> disks = new ArrayList<>(List.of(Files.readAllBytes(file)));
        int reportsAhead = 0;
        for (int step = 0; step < 150; step++) {
            RunRecord any =
                    leader.ledger.runs().get(random.nextInt(leader.ledger.runs().size()));
            switch (random.nextInt(12)) {
                case 0 -> leader = new ModelLeader(index, ledgers.get(random.nextInt(ledgers.size())));
                case 1 -> {
                    Files.write(file, disks.get(random.nextInt(disks.size())));
                    index = new ResultIndex(file);
                    leader = new ModelLeader(index, leader.ledger);
                }
                case 2 -> leader.apply(new Entry.Delete(any.identity()));
                case 3 -> leader.apply(hold(any.identity()));
                case 4 ->
                    index.confirm(
                            any.id(),
                            any.identity(),
                            any.serial(),
                            List.of(new SavedResult("more" + step, new BlobRef("more", 1, List.of()))));
                case 5 ->
                    index.label(
                            new ResultLabel(0, "unknown" + step, any.serial(), "r"), new BlobRef("r", 1, List.of()));
                case 6 -> ledgers.add(leader.ledger);
                case 7 -> disks.add(Files.readAllBytes(file));
                default -> leader.apply(stoppedRun("new" + random.nextInt(40), random.nextInt(3)));
            }
            IndexSummary all = index.summary();
            leader.report = null;
            var _ = leader.answerOnce();
            if (leader.report != null) {
                assertThat(leader.report).as("step " + step).isEqualTo(all.beyond(leader.ledger));
                reportsAhead += leader.report.known().isEmpty() ? 0 : 1;
            }
        }
        var _ = leader.catchUp();

        assertThat(reportsAhead).isPositive();
        assertThat(leader.report).isEqualTo(index.summary().beyond(leader.ledger));
        List<RunListing> listed = RunListing.byRun(ResultIndex.read(file));
        for (RunRecord run : leader.ledger.runs()) {
            assertThat(listed)
                    .filteredOn(own -> own.identity().equals(run.identity()))
                    .singleElement()
                    .matches(own -> own.confirmed().containsAll(run.state().results()) && own.stop() != null);
        }
    }

    private static Entry hold(String identity) {
        return new Entry.ChangeHold(identity, "audit", 1, List.of());
    }

    private static Ledger ledgerOf(int runs) {
        Ledger ledger = Ledger.EMPTY;
        for (int run = 0; run < runs; run++) {
            ledger = ledger.apply(stoppedRun("run" + run, 1));
        }
        return ledger;
    }
}
