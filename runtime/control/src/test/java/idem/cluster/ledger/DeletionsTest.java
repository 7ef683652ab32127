package idem.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.engine.wire.RecordCodec;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletionsTest {
    private static final long NONCE = 5;

    private Ledger ledger = Ledger.EMPTY;

    @Test
    void neitherARunningRunNorAHeldOneGoes() {
        submit("running", Phase.RUNNING);
        submit("held", Phase.FINISHED);
        apply(new Entry.Hold("held", "audit", 10), new Entry.Hold("held", "", 9));

        apply(
                new Entry.Delete("running"),
                new Entry.Delete("held"),
                new Entry.Retain(1, false),
                new Entry.Age(0, 10),
                new Entry.Age(10, 20));
        assertThat(identities()).containsExactly("running", "held");

        apply(new Entry.Hold("held", "", 11), new Entry.Age(20, 21));
        assertThat(identities()).containsExactly("running");
    }

    @Test
    void theRuleCountsEachStretchOfTimeOnceAndOnlyWhileItIsOn() {
        submit("run", Phase.FINISHED);
        apply(
                new Entry.Age(0, 500),
                new Entry.Retain(100, false),
                new Entry.Age(0, 10),
                new Entry.Age(10, 109),
                new Entry.Age(10, 500));
        assertThat(identities()).containsExactly("run");

        apply(new Entry.Age(109, 110));
        assertThat(identities()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRunToWhichARecoveryAddsIsKeptForTheWholeTimeFromThen(boolean isOfThisFormat) {
        var cutShort = new RunListing(1, "run", null, null, List.of(), List.of());
        var other = new RunListing(2, "other", null, null, List.of(), List.of());
        apply(new Entry.Restore(cutShort), new Entry.Restore(other), new Entry.Retain(100, false));
        apply(new Entry.Age(0, 10), new Entry.Age(10, 90));

        RunListing ended = cutShort.withStop(new RunListing.Stop(Phase.FINISHED, null, "", 0));
        apply(new Entry.RestoreAll(List.of(new Entry.Restore(ended)), isOfThisFormat));
        apply(new Entry.Age(90, 100), new Entry.Age(100, 199));

        // An earlier format's log is replayed as it was written.
        assertThat(identities()).isEqualTo(isOfThisFormat ? List.of("run") : List.of());
        apply(new Entry.Age(199, 200));
        assertThat(identities()).isEmpty();
    }

    @Test
    void aReportFromTheArchiveEndsTheDoubtOfAColdStartButNotThatOfARecovery() {
        var archive = new Safeguards(Safeguards.Setting.of("/archive", 7), Safeguards.Setting.UNSET);
        var report = new Entry.Archived(NumberRanges.of(List.of(1L)), List.of(), 7);
        submit("run", Phase.FINISHED);
        apply(new Entry.Safeguard(archive, true, 1), new Entry.Retain(1, true), report, new Entry.ColdStart(3));
        apply(new Entry.Age(0, 10), new Entry.Age(10, 20));
        assertThat(identities()).containsExactly("run");

        Ledger recovered = ledger.apply(new Entry.SuspendDeletions(5)).apply(new Entry.ColdStart(9));
        assertThat(recovered.apply(report).deletions().areSuspended()).isTrue();

        apply(report, new Entry.Age(20, 30));
        assertThat(identities()).isEmpty();
    }

    @Test
    void anArchiveThatWasSetAfterAColdStartDoesNotEndItsDoubt() {
        var archive = new Safeguards(Safeguards.Setting.of("/archive", 7), Safeguards.Setting.UNSET);
        var report = new Entry.Archived(NumberRanges.of(List.of(1L)), List.of(), 7);
        submit("run", Phase.FINISHED);
        apply(new Entry.Retain(1, false), new Entry.ColdStart(3), new Entry.Safeguard(archive, true, 1), report);
        apply(new Entry.ColdStart(4), report, new Entry.Age(0, 10), new Entry.Age(10, 20));

        assertThat(identities()).containsExactly("run");
        assertThat(ledger.deletions().doubtedUpTo()).isEqualTo(1);
    }

    @Test
    void neitherARecoveryNorARepeatedSubmissionBringsARunBack() {
        submit("run", Phase.FINISHED);
        RunListing onAnOldDisk = ledger.runs().getFirst().listing();
        var ofAnEarlierBuild = new RunListing(2, "old", null, null, List.of(), List.of());
        apply(new Entry.Restore(ofAnEarlierBuild), new Entry.Delete("run"), new Entry.Delete("old"));

        submit("run", Phase.FINISHED);
        var ofAnotherHistory =
                new RunListing(1, "other", null, null, List.of(), List.of(), Lifecycle.of(new RunSerial(NONCE + 1, 1)));
        apply(new Entry.Restore(onAnOldDisk), new Entry.Restore(ofAnEarlierBuild), new Entry.Restore(ofAnotherHistory));

        assertThat(identities()).containsExactly("other");
    }

    @Test
    void aRunThatARecoveryFindsIsNotArchivedThoughAnotherWithItsNumberWas() {
        var archive = new Safeguards(Safeguards.Setting.of("/archive", 7), Safeguards.Setting.UNSET);
        submit("run", Phase.FINISHED);
        apply(
                new Entry.Safeguard(archive, false, 0),
                new Entry.Retain(1, false),
                new Entry.Archived(NumberRanges.of(List.of(1L)), List.of(), 7),
                new Entry.Age(0, 10),
                new Entry.Age(10, 20));
        assertThat(identities()).isEmpty();

        apply(
                new Entry.Restore(new RunListing(1, "other", null, null, List.of(), List.of())),
                new Entry.Age(20, 30),
                new Entry.Age(30, 40));

        assertThat(identities()).containsExactly("other");
    }

    @Test
    void aLogFromBeforeClustersKnewTheirArchivesDeletesWhatItDid() {
        submit("archived", Phase.FINISHED);
        submit("spared", Phase.FINISHED);

        apply(
                new Entry.Retain(1, true),
                new Entry.Archived(NumberRanges.of(List.of(1L)), List.of(), 0),
                new Entry.Restore(ledger.runs().getFirst().listing()),
                new Entry.Age(0, 10),
                new Entry.Age(10, 20));

        assertThat(identities()).containsExactly("spared");
    }

    @Test
    void nothingGoesAfterARecoveryUntilThatVeryOneIsConfirmed() {
        submit("asked", Phase.FINISHED);
        submit("old", Phase.FINISHED);
        apply(new Entry.Retain(1, false), new Entry.SuspendDeletions(7), new Entry.SuspendDeletions(9));

        apply(
                new Entry.Retain(1, false),
                new Entry.Retain(1, false, 7),
                new Entry.Delete("asked"),
                new Entry.Age(0, 10),
                new Entry.Age(10, 20));
        assertThat(identities()).containsExactly("asked", "old");

        apply(new Entry.Retain(1, false, 9), new Entry.Delete("asked"));
        assertThat(identities()).containsExactly("old");
        apply(new Entry.Age(20, 21));
        assertThat(identities()).isEmpty();
    }

    @Test
    void aReportOfAnEarlierFormatStopsTheRuleAndGoesWithTheFirstOfThisOne() {
        apply(
                new Entry.Safeguard(
                        new Safeguards(Safeguards.Setting.of("/archive", 3), Safeguards.Setting.UNSET), true, 9),
                new Entry.Retain(1, true),
                new Entry.Archived(NumberRanges.of(List.of(1L)), List.of(), 3, false));
        assertThat(ledger.deletions().ruleRuns()).isFalse();

        apply(
                new Entry.Archived(NumberRanges.of(List.of(2L)), List.of(), 3),
                new Entry.Archived(NumberRanges.of(List.of(3L)), List.of(), 3));

        assertThat(ledger.deletions().ruleRuns()).isTrue();
        assertThat(ledger.deletions().rule().archived()).isEqualTo(NumberRanges.of(List.of(2L, 3L)));
    }

    @Test
    void theRuleSparesARunOfWhichADiskKnowsMore() {
        submit("stump", Phase.FAILED);
        submit("whole", Phase.FINISHED);

        apply(new Entry.Retain(1, false), new Entry.Age(0, 10), new Entry.Age(10, 20, Set.of("stump")));

        assertThat(identities()).containsExactly("stump");
    }

    @Test
    void aSubmissionThatIsSentAgainAfterManyDeletionsStartsNoSecondRun() {
        var stopped = RunState.stopped(Phase.CANCELLED, List.of(), null, "");
        var late = new Entry.Submit("late", Origin.UNKNOWN, stopped, NONCE, new SubmitStamp(NONCE, 0, 0));
        apply(late, new Entry.Delete("late"));
        for (int run = 2; run <= 300; run++) {
            submit("run " + run, Phase.FINISHED);
            apply(new Entry.Delete("run " + run), late);
            assertThat(identities()).isEmpty();
        }

        apply(new Entry.Submit("new", Origin.UNKNOWN, stopped, NONCE, new SubmitStamp(NONCE, 200, 200)));

        assertThat(identities()).containsExactly("new");
    }

    @Test
    void aNewSubmissionCannotTakeTheIdentityOfARunThatWasDeletedLongAgo() {
        var seed = new IdentitySeed("secret", new SubmitStamp(NONCE, 0, 0));
        var later = new IdentitySeed("secret", new SubmitStamp(NONCE, 300, 300));
        assertThat(seed.isFreshIn(ledger)).isTrue();
        assertThat(later.isFreshIn(ledger)).isFalse();

        for (int run = 1; run <= 300; run++) {
            String identity = run == 1 ? seed.identity().toString() : "run " + run;
            submit(identity, Phase.FINISHED);
            apply(new Entry.Delete(identity));
            assertThat(seed.isFreshIn(ledger)).isFalse();
        }

        assertThat(later.isFreshIn(ledger)).isTrue();
        assertThat(later.identity()).isNotEqualTo(seed.identity());
    }

    @Test
    void aHoldOfVersion020OnATwinKeepsBothFromAnotherHistorysDeletion() {
        submit("run", Checks.CONFIRM);
        submit("twin", Checks.CONFIRM.ofTwin("run"));
        Tombstones elsewhere = ledger.apply(new Entry.Delete("run")).deletions().tombstones();

        apply(new Entry.Hold("twin", "audit", 10), new Entry.AdoptHolds(), new Entry.AddTombstones(elsewhere));
        assertThat(identities()).containsExactly("run", "twin");

        apply(new Entry.ChangeHold("twin", "", NONCE, List.of()));
        assertThat(identities()).isEmpty();
    }

    @Test
    void aHoldOfVersion020ThatAnotherHistoryReleasedKeepsNothing() {
        submit("run", Phase.FINISHED);
        apply(new Entry.Hold("run", "audit", 10));
        Tombstones elsewhere = ledger.apply(new Entry.ChangeHold("run", "", NONCE, List.of()))
                .apply(new Entry.Delete("run"))
                .deletions()
                .tombstones();

        apply(new Entry.AdoptHolds(), new Entry.AddTombstones(elsewhere));

        assertThat(identities()).isEmpty();
    }

    @Test
    void aSharedBlobKeepsTheHoldersThatOnlyTheDeletedRunNamed() {
        var own = new BlobRef("shared", 1, List.of(1));
        submit("stays", Phase.FINISHED, own);
        submit("goes", Phase.FINISHED, new BlobRef("shared", 1, List.of(2)));
        apply(new Entry.Move("shared", List.of(3)), new Entry.Delete("goes"));
        assertThat(ledger.locate(own).holders()).containsExactlyInAnyOrder(1, 2, 3);

        apply(new Entry.Delete("stays"));
        assertThat(ledger.moved()).isEmpty();
    }

    @Test
    void aTwinGoesOnlyWithItsRun() {
        submit("run", Checks.CONFIRM);
        submit("twin", Checks.CONFIRM.ofTwin("run"));

        apply(new Entry.Delete("twin"));
        assertThat(identities()).containsExactly("run", "twin");

        apply(new Entry.Delete("run"));
        assertThat(identities()).isEmpty();
    }

    @Test
    void tenThousandRunsThatGoInAnyOrderLeaveOneRange() {
        var random = new Random(1);
        for (int run = 0; run < 10_000 || !ledger.runs().isEmpty(); run++) {
            if (run < 10_000) {
                submit("run " + run, Phase.FINISHED);
            }
            if (run >= 50) {
                apply(new Entry.Delete(
                        identities().get(random.nextInt(ledger.runs().size()))));
                assertThat(ledger.runs()).hasSize(Math.min(50, 10_049 - run));
            }
        }

        Tombstones tombstones = ledger.deletions().tombstones();
        assertThat(tombstones.numbers().spans()).containsExactly(new NumberRanges.Span(1, 10_000));
        assertThat(RecordCodec.of(Tombstones.class).encode(tombstones)).hasSizeLessThan(200);
    }

    @Test
    void aReportThatIsSentAgainStaysTakenBack() {
        submit("run", Phase.FINISHED);
        var whole = new Entry.Once(1, new Entry.Archived(NumberRanges.of(List.of(1L)), List.of(), 0));
        apply(
                new Entry.Retain(1, true),
                whole,
                new Entry.Archived(NumberRanges.EMPTY, List.of(1L), 0),
                whole,
                new Entry.Age(0, 10),
                new Entry.Age(10, 20));
        assertThat(identities()).containsExactly("run");

        for (int nonce = 2; nonce <= RecentCommands.MOST + 1; nonce++) {
            apply(new Entry.Once(nonce, new Entry.Retain(1, true)));
        }
        ClusterGeneration now = ledger.generation();
        assertThat(ledger.commands().mayHaveForgotten(new CommandId(1, now, 1), now))
                .isTrue();
        assertThat(ledger.commands().mayHaveForgotten(new CommandId(0, now, 10), now))
                .isFalse();
    }

    private void submit(String identity, Phase phase, BlobRef... results) {
        List<SavedResult> saved = Stream.of(results)
                .map(blob -> new SavedResult(blob.sha256(), blob))
                .toList();
        apply(new Entry.Submit(identity, Origin.UNKNOWN, RunState.stopped(phase, saved, null, ""), NONCE));
    }

    private void submit(String identity, Checks checks) {
        BlobRef none = Origin.UNKNOWN.jar();
        var origin = new Origin("p", none, "", none, "", "", 0, RunOptions.NONE.with(checks));
        apply(new Entry.Submit(identity, origin, RunState.stopped(Phase.CANCELLED, List.of(), null, ""), NONCE));
    }

    private void apply(Entry... entries) {
        Stream.of(entries).forEach(entry -> ledger = ledger.apply(entry));
    }

    private List<String> identities() {
        return ledger.runs().stream().map(RunRecord::identity).toList();
    }
}
