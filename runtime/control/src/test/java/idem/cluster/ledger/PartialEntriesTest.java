package idem.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.consensus.ratis.RatisSettings;
import idem.engine.checkpoint.Layer;
import idem.engine.checkpoint.NewLayers;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.wire.RecordCodec;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartialEntriesTest {
    /** More than a run is given on a thousand machines of 64 cores. */
    private static final int SHARDS = 10_000;

    private static final RecordCodec<Ledger> LEDGERS = RecordCodec.of(Ledger.class);
    private static final BlobRef BLOB = new BlobRef("a".repeat(64), 1 << 20, List.of(997, 998, 999));

    private final Ledger start = submit(submit(Ledger.EMPTY, "one"), "two");

    @Test
    void theLargestCommitTakesEffectWithItsLastPieceThoughASnapshotFallsAfterEach() throws Exception {
        Entry commit = commit(1, 32);
        List<Entry.Piece> pieces = PartialEntries.cut(commit, 1);
        Ledger ledger = start;
        for (Entry.Piece piece : pieces) {
            assertThat(bytesOf(piece)).isLessThan(RatisSettings.MOST_ENTRY_BYTES);
            assertThat(ledger.runs().getFirst().state().committedEpoch()).isZero();
            ledger = LEDGERS.decode(LEDGERS.encode(ledger.apply(piece)));
        }
        assertThat(ledger.runs().getFirst().state().execution())
                .isEqualTo(start.apply(commit).runs().getFirst().state().execution());
        assertThat(ledger.version()).isEqualTo(start.version() + pieces.size());
        assertThat(ledger.pieces().held()).isEmpty();
    }

    @Test
    void piecesMayBeMixedAndRepeated() throws Exception {
        List<Entry.Piece> one = PartialEntries.cut(commit(1, 5), 1);
        List<Entry.Piece> two = PartialEntries.cut(commit(2, 5), 1);
        Ledger ledger = start;
        for (int i = 0; i < one.size(); i++) {
            ledger = ledger.apply(one.getFirst()).apply(one.get(i)).apply(two.get(i));
        }
        assertThat(ledger.runs()).allMatch(run -> run.state().committedEpoch() == 1);
    }

    @Test
    void whatAnEarlierLeaderLeftUnfinishedIsDropped() throws Exception {
        Ledger ledger = start.apply(PartialEntries.cut(commit(1, 5), 1).getFirst());
        for (Entry.Piece piece : PartialEntries.cut(commit(2, 5), 2)) {
            ledger = ledger.apply(piece);
        }
        assertThat(ledger.runs()).map(run -> run.state().committedEpoch()).containsExactly(0L, 1L);
        assertThat(ledger.pieces().held()).isEmpty();
    }

    @Test
    void anEntryThatNoVoterCouldHoldIsNotCut() {
        var submit = new Entry.Submit(
                "n".repeat(PartialEntries.MOST_WHOLE_BYTES), origin(), RunState.submitted(BLOB, List.of(), 1));
        assertThatThrownBy(() -> PartialEntries.cut(submit, 1)).isInstanceOf(OversizedEntryException.class);
    }

    @Test
    void aMoveOfEveryShardAndAnyFailureFitInOneEntry() {
        var moves = IntStream.range(0, SHARDS)
                .mapToObj(shard -> new RunCommand.Move(shard, Integer.MAX_VALUE, RunCommand.Cause.LOST_NODE))
                .toList();
        var failure = new RunCommand.Fail("the object " + "\uD83D\uDE00".repeat(3 << 20) + " overflowed its stack");
        assertThat(List.of(new RunCommand.Reassign(1, moves), failure))
                .allMatch(command -> bytesOf(new Entry.Advance(1, command)) < RatisSettings.MOST_ENTRY_BYTES);
        assertThat(failure.why()).startsWith("the object ").endsWith(" overflowed its stack");
    }

    private static int bytesOf(Entry entry) {
        return RecordCodec.of(Entry.class).encode(entry).length;
    }

    private static Entry commit(long run, int layersPerShard) {
        var layers = new NewLayers(Collections.nCopies(layersPerShard, new Layer(1, BLOB, 1 << 19, 1 << 19)), 0);
        return new Entry.Advance(
                run, new RunCommand.Commit(1, Collections.nCopies(SHARDS, layers), RunCommand.Verdict.MOVING, 0));
    }

    private static Ledger submit(Ledger ledger, String identity) {
        return ledger.apply(new Entry.Submit(identity, origin(), RunState.submitted(BLOB, List.of(), SHARDS)));
    }

    private static Origin origin() {
        return new Origin("p", BLOB, "", BLOB, "25", "", 0);
    }
}
