package idem.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.engine.checkpoint.Layer;
import idem.engine.checkpoint.NewLayers;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.engine.trace.ResultTrace;
import idem.engine.trace.WaitKind;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LedgerTest {
    private static final Address HERE = Address.loopback(1000);

    @Test
    void aCopyCostsLittleToRecordHoweverManyCameBefore() {
        Map<String, List<Integer>> moved =
                IntStream.range(0, 100_000).boxed().collect(Collectors.toMap(String::valueOf, List::of));
        var ledger = new Ledger(
                        0,
                        ClusterGeneration.FIRST,
                        0,
                        Roster.EMPTY,
                        List.of(),
                        moved,
                        PartialEntries.NONE,
                        Deletions.NONE,
                        RecentCommands.NONE)
                .apply(new Entry.Move("first", List.of(1)));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        Ledger next = ledger.apply(new Entry.Move("second", List.of(1)));

        assertThat(threads.getCurrentThreadAllocatedBytes() - before)
                .as("bytes to record one copy")
                .isLessThan(100_000);
        assertThat(next.moved()).containsKey("second");
    }

    @Test
    void aNodeThatReturnsAfterRecordsWereErasedReplacesItsOwnRecord() {
        Roster roster = Roster.EMPTY;
        for (int disk = 0; disk < 140; disk++) {
            roster = roster.join(worker(disk, 1), 1);
        }
        List<Integer> gone = IntStream.range(0, 64).boxed().toList();
        roster = roster.move(gone, NodeState.LIVE, NodeState.SUSPECTED, 2)
                .forget(new Entry.Forget(gone), 3)
                .forget(new Entry.Forget(List.of()), 4);

        roster = roster.join(worker(70, 2), 5).join(worker(139, 2), 6);

        assertThat(roster.disks())
                .allMatch(NodeRecord::isLive)
                .extracting(NodeRecord::disk)
                .isEqualTo(IntStream.range(64, 140).boxed().toList());
        assertThat(roster.disk(70)).map(NodeRecord::who).contains(worker(70, 2));
    }

    @Test
    void aWorkerThatKnewMoreBarsNewKeysHoweverManyGoAfterIt() {
        assertThat(disksThatBarKeysAfterAHundredWorkers(Entry.Forget::new)).hasSize(1);
    }

    /** Another voter may have a snapshot from after those entries. */
    @Test
    void aLogOfFormat10ErasesWhatItDid() {
        assertThat(disksThatBarKeysAfterAHundredWorkers(nodes -> new Entry.Forget(nodes, false)))
                .isEmpty();
    }

    private static List<NodeRecord> disksThatBarKeysAfterAHundredWorkers(Function<List<Integer>, Entry> forget) {
        Ledger ledger = Ledger.EMPTY
                .apply(new Entry.TermBegun(1))
                .apply(new Entry.EndRecovery(ClusterGeneration.FIRST))
                .apply(new Entry.JoinAhead(worker(0, 1)));
        for (int node = 0; node < 100; node++) {
            ledger = ledger.apply(new Entry.Join(worker(node + 1, 1)))
                    .apply(new Entry.Suspect(List.of(node)))
                    .apply(forget.apply(List.of(node)));
        }
        Roster roster = ledger.roster();
        return roster.disks().stream()
                .filter(disk -> disk.vanishedAheadSinceRecovery(roster.leaderHistory()))
                .toList();
    }

    @Test
    void aHolderThatIsTrimmedLeavesEveryRecordOfThatBlobAndNoOther() {
        List<SavedResult> results = List.of(
                new SavedResult("one", new BlobRef("aa", 1, List.of(0, 1))),
                new SavedResult("other", new BlobRef("bb", 1, List.of(0, 1))));
        RunState stopped = RunState.stopped(Phase.CANCELLED, results, null, "");

        Ledger ledger = Ledger.EMPTY
                .apply(new Entry.Submit("first", Origin.UNKNOWN, stopped))
                .apply(new Entry.Submit("second", Origin.UNKNOWN, stopped))
                .apply(new Entry.Move("aa", List.of(0, 1, 2)))
                .apply(new Entry.Trim(0, Set.of("aa")));

        assertThat(new BlobTracker().of(ledger).holdersOf("aa")).containsExactly(1, 2);
        assertThat(new BlobTracker().of(ledger).holdersOf("bb")).containsExactly(0, 1);
    }

    @Test
    void inputStaysForRunningRunsAndTwoThatHaveStopped() {
        Ledger ledger = Ledger.EMPTY;
        for (int run = 1; run <= 5; run++) {
            ledger = submit(
                    ledger,
                    "t" + run,
                    RunState.submitted(blob("plan"), List.of(), 1).withInput(List.of(blob("chunk-" + run))));
        }
        for (int run : new int[] {2, 3, 4, 1}) {
            ledger = ledger.apply(new Entry.Advance(run, new RunCommand.Cancel()));
        }
        assertThat(ledger.durableBlobs())
                .map(BlobRef::sha256)
                .filteredOn(name -> name.startsWith("chunk"))
                .containsExactlyInAnyOrder("chunk-1", "chunk-4", "chunk-5");
        assertThat(ledger.neededBlobs())
                .map(BlobRef::sha256)
                .contains("chunk-5")
                .doesNotContain("chunk-1", "chunk-4");
    }

    @Test
    void eachLifeHasANewNumberAndARepeatedJoinDoesNot() {
        Ledger first = join(join(Ledger.EMPTY, 1, "a"), 1, "a");
        assertThat(first.roster().disks()).map(NodeRecord::node).containsExactly(0);
        Ledger second = join(first, 2, "a").apply(new Entry.Suspect(List.of(0)));
        assertThat(second.roster().disks()).map(NodeRecord::node).containsExactly(1);
        assertThat(second.roster().disks()).allMatch(NodeRecord::isLive);
    }

    @Test
    void aNewDiskRetiresTheOneAtItsAddressUntilThatReturns() {
        Ledger wiped = join(join(Ledger.EMPTY, 1, "a"), 2, "b");
        assertThat(wiped.roster().disks())
                .map(NodeRecord::standing)
                .containsExactly(NodeState.REPLACED, NodeState.LIVE);
        Ledger restored = join(wiped, 3, "a");
        assertThat(restored.roster().disks())
                .map(NodeRecord::standing)
                .containsExactly(NodeState.LIVE, NodeState.REPLACED);
        assertThat(restored.roster().changedSince(wiped.version())).hasSize(2);
        assertThat(restored.roster().changedSince(restored.version())).isEmpty();
    }

    @Test
    void aRemovedDiskStaysOut() {
        Ledger ledger = join(join(Ledger.EMPTY, 1, "a").apply(new Entry.Remove(0)), 2, "a");
        assertThat(ledger.roster().disks()).map(NodeRecord::standing).containsExactly(NodeState.REMOVED);
    }

    @Test
    void aRepeatedSubmissionMakesOneRunWhoseBlobsFollowRepair() {
        BlobRef plan = new BlobRef("aa", 1, List.of(0, 1, 2));
        BlobRef jar = new BlobRef("bb", 1, List.of(0, 1, 2));
        Entry submit = new Entry.Submit(
                "t", new Origin("p", jar, "", jar, "25", "", 0), RunState.submitted(plan, List.of(), 1));
        Ledger ledger = Ledger.EMPTY.apply(submit).apply(submit).apply(new Entry.Move("aa", List.of(1, 2, 3)));
        assertThat(ledger.runs()).hasSize(1);
        assertThat(ledger.durableBlobs()).containsExactly(new BlobRef("aa", 1, List.of(0, 1, 2, 3)), jar);
        assertThat(ledger.apply(new Entry.Advance(1, new RunCommand.Cancel())).durableBlobs())
                .containsExactly(jar);
    }

    @Test
    void anOldRepairDoesNotHideTheCopiesOfALaterRun() {
        BlobRef storedAgain = new BlobRef("aa", 1, List.of(6, 7, 8));
        Ledger ledger = Ledger.EMPTY.apply(new Entry.Move("aa", List.of(1, 2, 3)));
        assertThat(ledger.locate(storedAgain).holders()).containsExactlyInAnyOrder(1, 2, 3, 6, 7, 8);
    }

    @Test
    void aRepairReplacesTheRecordOfTheOneBefore() {
        Ledger ledger = Ledger.EMPTY
                .apply(new Entry.Move("aa", List.of(1, 2, 3)))
                .apply(new Entry.Move("aa", List.of(1, 2, 4)));
        assertThat(ledger.locate(new BlobRef("aa", 1, List.of(0, 1, 2))).holders())
                .containsExactly(0, 1, 2, 4);
    }

    @Test
    void aRunThatHasEndedKeepsItsResultsAndNothingThatGrowsWithItsShards() {
        SavedResult result = new SavedResult("answer", blob("result"));
        Ledger few = runToItsEnd(1, result);
        Ledger many = runToItsEnd(100, result);
        assertThat(many.runs()).isEqualTo(few.runs());
        assertThat(many.runs().getFirst().state().results()).containsExactly(result);
        assertThat(many.moved()).containsOnlyKeys("result");
        assertThat(new BlobTracker().of(many).holdersOf("result")).containsExactly(0, 1, 2, 3);
    }

    @Test
    void theEndOfOneRunLeavesTheRepairsThatAnotherNeeds() {
        RunState state = RunState.submitted(blob("plan"), List.of(blob("pack")), 1);
        Ledger ledger = submit(submit(Ledger.EMPTY, "first", state), "second", state)
                .apply(new Entry.Move("pack", List.of(3)))
                .apply(new Entry.Advance(1, new RunCommand.Cancel()));
        assertThat(new BlobTracker().of(ledger).holdersOf("pack")).contains(3);
    }

    @Test
    void onlyTheLatestStoppedRunsKeepTheirTraces() {
        var trace = new ResultTrace("answer", WaitKind.START, -1, 0, List.of(), Map.of(), 0, 0, 0);
        var save = new RunCommand.Save(0, 0, List.of(new SavedResult("answer", blob("result"))), List.of(trace));
        Ledger ledger = Ledger.EMPTY;
        for (int run = 1; run <= Ledger.TRACES_KEPT + 3; run++) {
            ledger = submit(ledger, "run-" + run, RunState.submitted(blob("plan"), List.of(), 1))
                    .apply(new Entry.Advance(run, save));
            ledger = run == 1 ? ledger : ledger.apply(new Entry.Advance(run, new RunCommand.Cancel()));
        }
        assertThat(ledger.runs())
                .filteredOn(run -> run.state().trace().results().isEmpty())
                .map(RunRecord::id)
                .containsExactly(2L, 3L);
    }

    @Test
    void aDisputeOutlivesTheCuttingOfItsErrorButDoesNotPassFromATwinToItsRun() {
        RunState state = RunState.submitted(blob("plan"), List.of(), 1);
        Ledger ledger = Ledger.EMPTY;
        for (Checks checks : List.of(Checks.CONFIRM, Checks.CONFIRM.ofTwin("run"))) {
            var origin = new Origin("p", blob("jar"), "", blob("inputs"), "25", "", 0, RunOptions.NONE.with(checks));
            ledger = ledger.apply(new Entry.Submit(checks.isTwin() ? "twin" : "run", origin, state));
        }

        ledger = ledger.apply(
                new Entry.Advance(2, new RunCommand.Fail("name".repeat(10_000) + RunState.EITHER_IS_WRONG)));

        assertThat(ledger.running()).isEmpty();
        assertThat(ledger.runs())
                .map(run -> RunState.disputesResults(run.state().error()))
                .containsExactly(false, true);
    }

    private static Ledger runToItsEnd(int shards, SavedResult result) {
        List<BlobRef> packs = IntStream.range(0, shards)
                .mapToObj(shard -> blob("pack-" + shard))
                .toList();
        var layers = Collections.nCopies(shards, new NewLayers(List.of(new Layer(1, blob("layer"), 0, 1)), 0));
        Ledger ledger = submit(Ledger.EMPTY, "t", RunState.submitted(blob("plan"), packs, shards))
                .apply(new Entry.Advance(1, new RunCommand.Commit(1, layers, RunCommand.Verdict.ENDED, 0)))
                .apply(new Entry.Advance(1, new RunCommand.Save(0, 0, List.of(result), List.of())))
                .apply(new Entry.Move("result", List.of(3)));
        for (BlobRef pack : packs) {
            ledger = ledger.apply(new Entry.Move(pack.sha256(), List.of(3)));
        }
        return ledger.apply(new Entry.Advance(1, new RunCommand.Finish(blob("outcome"))));
    }

    private static Ledger submit(Ledger ledger, String token, RunState state) {
        return ledger.apply(
                new Entry.Submit(token, new Origin("p", blob("jar"), "", blob("inputs"), "25", "", 0), state));
    }

    private static BlobRef blob(String sha256) {
        return new BlobRef(sha256, 1, List.of(0, 1, 2));
    }

    private static Ledger join(Ledger ledger, long life, String folder) {
        return ledger.apply(new Entry.Join(new NodeIdentity(life, folder, HERE, "m", 1)));
    }

    private static NodeIdentity worker(int disk, long life) {
        return new NodeIdentity(life, "folder" + disk, Address.loopback(1000 + disk), "machine" + disk, 1, true, "");
    }
}
