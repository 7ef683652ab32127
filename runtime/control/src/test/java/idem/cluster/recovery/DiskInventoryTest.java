package idem.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Checks;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Holds;
import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.ledger.IndexProgress;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.QueueTicket;
import idem.cluster.ledger.Rewiring;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunOptions;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.RunStarts;
import idem.cluster.ledger.SubmitStamp;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.ResultPlaces;
import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DiskInventoryTest {
    private static final RunListing.Stop CANCELLED = new RunListing.Stop(Phase.CANCELLED, null, "", 1);
    private static final String BYTES = "b".repeat(64);
    private static final RunState SUBMITTED = RunState.submitted(new BlobRef("plan", 1, List.of(9)), List.of(), 1)
            .withInput(List.of(new BlobRef("input", 1, List.of(9))));
    private static final RunCommand PLACE =
            new RunCommand.Reassign(1, List.of(new RunCommand.Move(0, 1, RunCommand.Cause.PLACEMENT)));
    private static final Ledger BUSY = Ledger.EMPTY
            .apply(new Entry.Submit("running", Origin.UNKNOWN, SUBMITTED))
            .apply(new Entry.Advance(1, PLACE));
    private static final Ledger QUEUE =
            BUSY.apply(new Entry.Submit("queued", Origin.UNKNOWN.submittedBy("someone"), SUBMITTED));

    private final DiskInventory findings = new DiskInventory();

    @Test
    void aNameWithTwoHashesIsLeftOutUnlessOnlyOneWasConfirmed() {
        add(0, run("a", null, List.of(result("sure", "1")), List.of(result("torn", "2"))), "1", "2");
        add(1, run("a", null, List.of(), List.of(result("sure", "3"), result("torn", "4"))), "3", "4");

        FoundRun found = findings.runs().getFirst();
        assertThat(found.listing().results()).containsExactly(result("sure", "1", 0));
        assertThat(found.disputed()).containsExactly(result("torn", "2", 0), result("torn", "4", 1));
    }

    @Test
    void aLostResultIsReportedWhicheverOfItsCutsTheLedgerHas() {
        List<SavedResult> cuts = List.of(chunked(List.of(0), "a", "bc"), chunked(List.of(0), "ab", "c"));
        add(0, run("a", CANCELLED, cuts, List.of()));

        for (SavedResult cut : cuts) {
            assertThat(findings.runs()
                            .getFirst()
                            .keptAs(run("a", CANCELLED, List.of(cut), List.of()))
                            .missing())
                    .hasSize(1);
        }
    }

    @Test
    void aWorkerAddsWhatARunHadSavedBeforeItWasRestoredAndCancelled() {
        List<SavedResult> both = List.of(result("early", "1"), result("late", "2"));
        var finished = new RunListing.Stop(Phase.FINISHED, null, "", 2);
        add(0, run("a", CANCELLED, both.subList(0, 1), List.of()), "1", "2");

        findings.addWordOfWorkers(
                List.of(new DiskContents(List.of(run("a", finished, both, List.of())), Set.of(), List.of())));

        RunListing found = findings.runs().getFirst().listing();
        assertThat(found.confirmed()).extracting(SavedResult::name).containsExactly("early", "late");
        assertThat(found.stop()).isEqualTo(finished);
    }

    @Test
    void whatAStoppedRunStoredButNeverSavedIsNoResult() {
        add(0, run("a", null, List.of(), List.of(result("saved", "1"), result("late", "2"))), "1", "2");
        assertThat(findings.runs().getFirst().listing().unconfirmed()).hasSize(2);

        add(1, run("a", CANCELLED, List.of(result("saved", "1")), List.of()));
        assertThat(findings.runs().getFirst().listing().results()).containsExactly(result("saved", "1", 0));
        assertThat(findings.runs().getFirst().isWhole()).isTrue();
    }

    /** Whichever history the second disk is of, no client there was told of a result that it has not confirmed. */
    @Test
    void anEndRulesOutWhatWasOnlyStoredButNotWhatAnotherHistorySaved() {
        add(0, run("a", CANCELLED, List.of(result("saved", "1")), List.of()), "1");
        add(1, run("a", null, List.of(), List.of(result("late", "2"))), "2");
        assertThat(findings.runs().getFirst().listing().results()).containsExactly(result("saved", "1", 0));

        add(2, run("a", null, List.of(result("last", "3")), List.of()), "3");
        assertThat(findings.runs().getFirst().listing().results())
                .containsExactly(result("saved", "1", 0), result("last", "3", 2));
    }

    @Test
    void aSavedResultWithNoCopyIsMissing() {
        add(0, run("a", CANCELLED, List.of(result("saved", "1")), List.of()));

        assertThat(findings.runs().getFirst().missing()).containsExactly(result("saved", "1"));
    }

    @Test
    void theLedgerKeepsASavedResultWhateverIsFoundAndGivesATakenNumberToNoOtherRun() {
        Ledger ledger = Stream.of(
                        run("a", CANCELLED, List.of(result("saved", "1")), List.of()),
                        run("a", null, List.of(result("saved", "2")), List.of(result("late", "3"))),
                        run("b", null, List.of(), List.of(result("other", "4"))))
                .reduce(Ledger.EMPTY, (before, run) -> before.apply(new Entry.Restore(run)), (one, _) -> one);

        assertThat(ledger.run(7).orElseThrow().state().results()).containsExactly(result("saved", "1"));
        assertThat(ledger.run(8).orElseThrow().unconfirmed()).containsExactly("other");
    }

    @Test
    void aLargeResultIsMissingUntilEveryChunkOfOneWayToCutItIsFound() {
        add(0, run("a", CANCELLED, List.of(chunked(List.of(), "1", "2")), List.of()), "1");
        assertThat(findings.runs().getFirst().missing()).hasSize(1);

        add(1, run("a", CANCELLED, List.of(chunked(List.of(), "3", "4")), List.of()), "3", "4");

        assertThat(findings.runs().getFirst().listing().results()).containsExactly(chunked(List.of(1), "3", "4"));
        assertThat(findings.runs().getFirst().isWhole()).isTrue();
    }

    @Test
    void aSavedResultIsFoundInAPackThatWasOnlyStoredWhicheverDiskComesFirst() {
        RunListing stored = run("a", null, List.of(), List.of(packed("saved", "early")));
        RunListing saved = run("a", CANCELLED, List.of(packed("saved", "lost")), List.of());
        for (List<RunListing> disks : List.of(List.of(stored, saved), List.of(saved, stored))) {
            var both = new DiskInventory();
            disks.forEach(run -> both.add(
                    disks.indexOf(run),
                    new DiskContents(List.of(run), Set.of(run.equals(stored) ? "early" : "other"), List.of())));

            assertThat(both.runs().getFirst().listing().confirmed())
                    .containsExactly(packed("saved", "early", disks.indexOf(stored)));
            assertThat(both.runs().getFirst().isWhole()).isTrue();
        }
    }

    @Test
    void orUnderAnotherNameOfAnotherRunOrInABlobOfItsOwn() {
        add(0, run("a", CANCELLED, List.of(packed("saved", "lost")), List.of()));
        assertThat(findings.runs().getFirst().missing()).hasSize(1);

        findings.correct(1, findings.unfound(), Set.of(BYTES));
        assertThat(findings.runs().getFirst().listing().confirmed()).containsExactly(result("saved", BYTES, 1));

        add(2, run("b", CANCELLED, List.of(packed("other", "later")), List.of()), "later");
        assertThat(findings.runs().getFirst().listing().confirmed()).containsExactly(packed("saved", "later", 2));
    }

    @Test
    void aLedgerThatNamesTheLostPackIsGivenTheOther() {
        RunListing saved = run("a", CANCELLED, List.of(packed("saved", "lost", 9)), List.of());
        add(0, saved);
        add(1, run("a", null, List.of(), List.of(packed("saved", "early"))), "early");
        FoundRun found = findings.runs().getFirst();

        Ledger kept = Ledger.EMPTY
                .apply(new Entry.Restore(saved))
                .apply(new Entry.Restore(found.listing()))
                .apply(new Entry.Mend("a", found.mended()))
                .apply(new Entry.Mend("a", List.of(result("saved", "other", 1), result("new", BYTES, 1))));

        assertThat(kept.runs().getFirst().state().results()).containsExactly(packed("saved", "early", 1));
    }

    @Test
    void aRunThatHadFinishedComputesTheResultsThatNoDiskNames() {
        addVoter(
                0,
                QUEUE.apply(reissue(QueueTicket.QUEUED, QueueTicket.ALONE)).apply(new Entry.Advance(2, PLACE)),
                "plan",
                "input");
        add(
                0,
                run(
                        "queued",
                        new RunListing.Stop(Phase.FINISHED, null, "", 2),
                        List.of(result("first", "1")),
                        List.of()),
                "1");

        assertThat(findings.runs().getLast().isUnfinished()).isTrue();
    }

    @Test
    void aQueuedRunCanBeginOnceAllItsBlobsAreFound() {
        addVoter(0, QUEUE, "plan");
        assertThat(queued()).isEmpty();

        addVoter(4, QUEUE, "input");
        assertThat(queued())
                .singleElement()
                .satisfies(state -> assertThat(state.durableBlobs())
                        .containsExactly(new BlobRef("plan", 1, List.of(0)), new BlobRef("input", 1, List.of(4))));
    }

    @Test
    void itCanStillBeWiredAnew() {
        RunState state = SUBMITTED.withWiringInput(List.of(new BlobRef("files", 1, List.of(9))));
        addVoter(0, BUSY.apply(new Entry.Submit("queued", Origin.UNKNOWN, state)), "plan", "input", "files");

        assertThat(queued()).flatMap(RunState::wiringInput).containsExactly(new BlobRef("files", 1, List.of(0)));
    }

    @Test
    void anOldLogGivesARunNeitherItsOldBuildNorThatBuildsPlan() {
        BlobRef none = Origin.UNKNOWN.jar();
        Ledger old = acceptedBy(1)
                .apply(new Entry.Submit("moved", new Origin("p", none, "", none, "", "old", 0), SUBMITTED));
        Ledger later = old.apply(
                        new Entry.Reissue(List.of(new QueueTicket.Change(2, QueueTicket.QUEUED, QueueTicket.ALONE))))
                .apply(new Entry.Rewire(2, 0, new Rewiring("new", "", "", none, List.of(), 1, SUBMITTED.line())));
        addVoter(0, old, "plan", "input");
        add(1, later.run(2).orElseThrow().listing());

        FoundRun found = findings.runs().getLast();
        RunRecord restored = Ledger.EMPTY
                .apply(new Entry.Restore(found.listing(), found.start()))
                .runs()
                .getFirst();

        assertThat(restored.origin().build()).isEqualTo("new");
        assertThat(restored.isRunning()).isFalse();
    }

    @Test
    void aRunThatWasAdmittedButNeverPlacedWaitsAgain() {
        addVoter(0, QUEUE.apply(reissue(QueueTicket.QUEUED, QueueTicket.ALONE)), "plan", "input");

        assertThat(queued()).hasSize(1);
    }

    @Test
    void aRunThatHadGoneBackToTheQueueWaitsAgainWithItsResultsThoughAnOlderLogHasItRunning() {
        Ledger running =
                QUEUE.apply(reissue(QueueTicket.QUEUED, QueueTicket.ALONE)).apply(new Entry.Advance(2, PLACE));
        Ledger sentBack = running.apply(
                        new Entry.Advance(2, new RunCommand.Save(0, 2, List.of(result("saved", "1")), List.of())))
                .apply(reissue(QueueTicket.ALONE, QueueTicket.ALONE.requeued()));
        addVoter(0, sentBack, "plan", "input", "1");
        addVoter(1, running);

        FoundRun found = findings.runs().getLast();
        RunRecord restored = Ledger.EMPTY
                .apply(new Entry.Restore(found.listing(), found.start()))
                .run(2)
                .orElseThrow();

        assertThat(restored.isQueued()).isTrue();
        assertThat(restored.state().results()).containsExactly(result("saved", "1", 0));
    }

    @Test
    void aRunThatWasRunningWaitsAgainWithItsResultsUnlessTwoDisksDisagreeOnOne() {
        Ledger running = QUEUE.apply(reissue(QueueTicket.QUEUED, QueueTicket.ALONE))
                .apply(new Entry.Advance(2, PLACE))
                .apply(new Entry.Advance(2, new RunCommand.Save(0, 2, List.of(result("saved", "1")), List.of())));
        addVoter(0, running, "plan", "input", "1");

        assertThat(restoreLast().isQueued()).isTrue();
        assertThat(restoreLast().state().results()).containsExactly(result("saved", "1", 0));

        add(1, run("queued", null, List.of(result("saved", "2")), List.of()), "2");
        assertThat(restoreLast().isRunning()).isFalse();
    }

    @Test
    void aCancelledRunThatLacksAResultStaysCancelledAndGetsTheResultLater() {
        add(0, run("a", null, List.of(result("first", "1")), List.of()), "1");
        RunListing unended = findings.runs().getFirst().listing();
        var cancel = new RunListing.Stop(Phase.CANCELLED, null, "", 2);
        findings.add(new HoldsAndCancels(Holds.NONE, new TreeMap<>(Map.of("a", cancel))));
        Ledger ledger =
                Ledger.EMPTY.apply(new Entry.Restore(findings.runs().getFirst().listing()));
        assertThat(ledger.runs().getFirst().state().phase()).isEqualTo(Phase.CANCELLED);

        ledger = ledger.apply(new Entry.Restore(unended));
        assertThat(ledger.runs().getFirst().state().phase()).isEqualTo(Phase.CANCELLED);
        assertThat(ledger.runs().getFirst().cutShort()).isTrue();

        add(1, run("a", null, List.of(result("second", "2")), List.of()), "2");
        RunRecord whole = ledger.apply(
                        new Entry.Restore(findings.runs().getFirst().listing()))
                .runs()
                .getFirst();
        assertThat(whole.state().phase()).isEqualTo(Phase.CANCELLED);
        assertThat(whole.state().results()).hasSize(2);
        assertThat(whole.cutShort()).isFalse();
    }

    @Test
    void aRunThatOneRecoveryCouldNotStartIsQueuedWithItsTwinByTheNext() {
        Ledger old = Ledger.EMPTY
                .apply(new Entry.Submit("run", originWith(Checks.CONFIRM), SUBMITTED))
                .apply(new Entry.Submit("twin", originWith(Checks.CONFIRM.ofTwin("run")), SUBMITTED))
                .apply(new Entry.Advance(1, PLACE))
                .apply(new Entry.Advance(1, new RunCommand.Save(0, 2, List.of(result("saved", "1")), List.of())));
        add(0, old.runs().getFirst().listing(), "1");
        add(3, old.runs().getLast().listing());
        Ledger first = recover(Ledger.EMPTY);
        assertThat(first.runs()).hasSize(2).allMatch(RunRecord::cutShort);

        addVoter(1, first);
        addVoter(2, old, "plan", "input");
        Ledger second = recover(first);

        assertThat(second.runs())
                .allMatch(RunRecord::isQueued)
                .extracting(RunRecord::id)
                .containsExactly(1L, 2L);
        assertThat(second.runs().getFirst().state().results()).containsExactly(result("saved", "1", 0));
    }

    private Ledger recover(Ledger ledger) {
        return findings.runs().stream()
                .map(run -> new Entry.Restore(run.listing(), run.isUnfinished() ? run.nextStart() : null))
                .reduce(ledger, Ledger::apply, (one, _) -> one);
    }

    private static Origin originWith(Checks checks) {
        Origin none = Origin.UNKNOWN;
        return new Origin("", none.jar(), "", none.inputs(), "", "", 0, RunOptions.NONE.with(checks));
    }

    private RunRecord restoreLast() {
        FoundRun found = findings.runs().getLast();
        return Ledger.EMPTY
                .apply(new Entry.Restore(found.listing(), found.nextStart()))
                .runs()
                .getFirst();
    }

    @Test
    void anOldLogDoesNotBringBackACancelledRun() {
        addVoter(0, QUEUE.apply(new Entry.Advance(2, new RunCommand.Cancel())));
        addVoter(1, QUEUE, "plan", "input");

        assertThat(queued()).isEmpty();
    }

    @Test
    void aRunKeepsItsSerialThoughAnOldLogHasAnEarlierTryAtSubmittingIt() {
        RunListing committed = acceptedBy(2).runs().getFirst().listing();
        addUncommitted(0, acceptedBy(1));
        add(1, committed);

        assertThat(findings.runs()).extracting(run -> run.listing().lifecycle()).containsExactly(committed.lifecycle());
    }

    @Test
    void norDoesSuchATryBringItBackOnceItIsDeleted() {
        Tombstones deleted = acceptedBy(2)
                .apply(new Entry.Advance(1, new RunCommand.Cancel()))
                .apply(new Entry.Delete("run"))
                .deletions()
                .tombstones();
        addUncommitted(0, acceptedBy(1));
        findings.add(
                1,
                new DiskContents(
                        List.of(),
                        new ResultPlaces(),
                        RunStarts.NONE,
                        deleted,
                        Set.of(),
                        List.of(),
                        Map.of(),
                        0,
                        0,
                        List.of()));

        assertThat(findings.runs()).as("the runs that come back").isEmpty();
    }

    @Test
    void whatARecoveredTwinHadStoredDoesNotAskForAnotherRecovery() {
        Origin origin = originWith(Checks.CONFIRM.ofTwin("run"));
        add(0, new RunListing(2, "twin", origin, null, List.of(), List.of(result("claim", "1"))), "1");
        Ledger recovered =
                Ledger.EMPTY.apply(new Entry.Restore(findings.runs().getFirst().listing()));

        var onDisk = new IndexProgress(2, RunSerial.NONE, 0, Set.of(), false, Set.of("claim"), Set.of(), null);

        assertThat(onDisk.exceeds(recovered.runs().getFirst())).isFalse();
    }

    private static Entry reissue(QueueTicket from, QueueTicket to) {
        return new Entry.Reissue(List.of(new QueueTicket.Change(2, from, to)));
    }

    /** The client had begun under the leader whose draw is 1. */
    private static Ledger acceptedBy(long leadersNonce) {
        return Ledger.EMPTY.apply(
                new Entry.Submit("run", Origin.UNKNOWN, SUBMITTED, leadersNonce, new SubmitStamp(1, 0, 0)));
    }

    /** A log is not believed about the number of a run that has not begun. */
    private void addUncommitted(int disk, Ledger log) {
        RunRecord run = log.runs().getFirst();
        add(
                disk,
                new RunListing(
                        RunListing.NO_NUMBER, run.identity(), null, null, List.of(), List.of(), run.lifecycle()));
    }

    private Stream<RunState> queued() {
        return findings.runs().stream()
                .filter(FoundRun::isQueued)
                .map(run -> Objects.requireNonNull(run.start()).state());
    }

    /** A log is not believed about a run's end, which may never have been committed. */
    private void addVoter(int disk, Ledger log, String... copies) {
        List<RunListing> runs =
                log.runs().stream().map(run -> run.listing().withoutStop()).toList();
        findings.add(
                disk,
                new DiskContents(
                        runs,
                        new ResultPlaces(),
                        RunStarts.in(log),
                        Tombstones.NONE,
                        Set.of(copies),
                        List.of(),
                        Map.of(),
                        0,
                        0,
                        List.of()));
    }

    private static SavedResult packed(String name, String pack, Integer... holders) {
        return new SavedResult(
                name, new BlobRef(pack, 9, List.of(holders)), List.of(), BYTES, new SavedResult.Slice(3, 1));
    }

    private static SavedResult chunked(List<Integer> holders, String... hashes) {
        return SavedResult.of(
                "large",
                "whole",
                Stream.of(hashes).map(hash -> new BlobRef(hash, 1, holders)).toList());
    }

    private void add(int disk, RunListing run, String... copies) {
        findings.add(disk, new DiskContents(List.of(run), Set.of(copies), List.of()));
    }

    private static RunListing run(
            String identity,
            RunListing.@Nullable Stop stop,
            List<SavedResult> confirmed,
            List<SavedResult> unconfirmed) {
        return new RunListing(7, identity, null, stop, confirmed, unconfirmed);
    }

    private static SavedResult result(String name, String sha256, Integer... holders) {
        return new SavedResult(name, new BlobRef(sha256, 1, List.of(holders)));
    }
}
