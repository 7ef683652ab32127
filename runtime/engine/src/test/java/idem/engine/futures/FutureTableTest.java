package idem.engine.futures;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.engine.calls.SharedParts;
import idem.engine.calls.Values;
import idem.engine.calls.WordList;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import idem.verifier.heap.StaticObjects;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FutureTableTest {
    private static final FutureName NAME = new FutureName(7, 0);

    /** A deadlock's report names the request, and must be the reference's whatever was replayed. */
    @Test
    void aHomeThatHasYetToRepeatACallDoesNotMakeOthersForgetIt() {
        FutureTable holder = table(false);
        Cell known = holder.mention(NAME, "book", "total");
        String origin = known.origin();
        var words = new WordBuffer();
        CellWriter writer = CellWriter.forMessage();
        writer.add(table(true).named(NAME));
        writer.writeTo(words);

        Cell[] read = holder.absorb(new WordCursor(words.toBytes()));

        assertThat(read).containsExactly(known);
        assertThat(known.origin()).isEqualTo(origin);
    }

    /** A paged graph names an array that its object has dropped until it is next swept, which may be just after a restore. */
    @Test
    void theHolderOfABlankArrayRunsThoughAnImageNoLongerNamesIt() {
        Cell filled = filled(table(true), 1);
        var statics = StaticObjects.of(new TreeMap<>(), FutureTableTest.class.getClassLoader());
        var image = new ImageWriter(statics);
        image.writeLong(NAME.caller());
        image.writeLong(NAME.number());
        image.writeInt(0);
        FutureTable before = table(false);
        CellWriter held = CellWriter.forCheckpointOf(before);
        held.add(take(before, filled));
        before.save(image, held, null);

        FutureTable restored = table(false);
        var in = new ImageReader(statics, List.of(image.finish().blob()));
        var _ = restored.borrowed().blank(1, SharedParts.Source.read(in), () -> new int[1000]);
        restored.restore(in);
        Set<FutureName> pinned = restored.save(new ImageWriter(statics), CellWriter.forCheckpointOf(restored), null);
        assertThat(restored.borrowed().areFilled(1, () -> {})).isFalse();
        var _ = take(restored, filled);

        assertThat(restored.borrowed().areFilled(1, () -> {})).isTrue();
        assertThat(pinned).containsExactly(NAME);
    }

    /** The reader's checkpoint may be later than the home's, and both may be lost at once. */
    @Test
    void aRestoredReaderStillCatchesAHomeThatReplaysAnotherValue() {
        FutureTable reader = table(false);
        var _ = take(reader, filled(table(true), 1));
        var statics = StaticObjects.of(new TreeMap<>(), FutureTableTest.class.getClassLoader());
        var image = new ImageWriter(statics);
        reader.save(image, CellWriter.forCheckpointOf(reader), new DeferredValues());
        FutureTable restored = table(false);
        restored.restore(new ImageReader(statics, List.of(image.finish().blob())));

        FutureTable sound = table(true);
        FutureTable faulty = table(true);
        restored.sightings().tell(BitSet.valueOf(new long[] {1}), _ -> 0, (_, sighting) -> {
            sound.hear(sighting);
            faulty.hear(sighting);
        });

        var _ = filled(sound, 1);
        assertThatThrownBy(() -> filled(faulty, 2)).isInstanceOf(ValueDivergence.class);
    }

    @Test
    void aValueIsComparedHoweverManyFollowedItAndHoweverLongTheReplayTakes() {
        FutureTable reader = table(false);
        var _ = take(reader, filled(table(true), 1));
        for (int number = 1; number <= 100_000; number++) {
            reader.sightings().see(new FutureName(7, number), new int[] {number});
        }
        assertThat(reader.sightings().backlogBytes()).isPositive();

        FutureTable faulty = table(true);
        reader.sightings().tell(BitSet.valueOf(new long[] {1}), _ -> 0, (_, sighting) -> faulty.hear(sighting));
        for (int commit = 0; commit < 40; commit++) {
            faulty.expireSightings(NAME::equals);
        }

        assertThatThrownBy(() -> filled(faulty, 2)).isInstanceOf(ValueDivergence.class);
    }

    @Test
    void thatOfAChildWhichHasGoneIsDroppedInTheEnd() {
        FutureTable home = table(true);
        home.hear(new ObservedValues.Sighting(NAME, 1));
        for (int commit = 0; commit < 40; commit++) {
            home.expireSightings(_ -> false);
        }

        assertThat(home.sightings().areAnyAwaited()).isFalse();
    }

    @Test
    void aSecondValueForOneFutureIsCompared() {
        FutureTable reader = table(false);
        var _ = take(reader, filled(table(true), 1));
        var _ = take(reader, filled(table(true), 1));
        assertThatThrownBy(() -> take(reader, filled(table(true), 2))).isInstanceOf(ValueDivergence.class);
    }

    /** A checkpoint asks every cell for its end, and each would otherwise walk the rest of the chain. */
    @Test
    void aChainOfForwardedFuturesIsWalkedOnce() {
        FutureTable table = table(true);
        Cell[] chain = new Cell[10];
        Arrays.setAll(chain, number -> new Cell(table, new FutureName(7, number)));
        for (int i = 1; i < chain.length; i++) {
            chain[i - 1].forward = chain[i];
        }

        Cell end = chain[0].end();

        assertThat(end).isSameAs(chain[chain.length - 1]);
        assertThat(Arrays.copyOf(chain, chain.length - 1))
                .allSatisfy(cell -> assertThat(cell.forward).isSameAs(end));
    }

    /** A replay is sent a task's future before it has passed that on, and a checkpoint keeps only the task's argument. */
    @Test
    void aTaskThatIsRestoredBesideASecondCellIsForgottenInTheEnd() {
        var statics = StaticObjects.of(new TreeMap<>(), FutureTableTest.class.getClassLoader());
        FutureTable before = table(true);
        before.named(NAME).escaped = true;
        var image = new ImageWriter(statics);
        before.save(image, CellWriter.forCheckpointOf(before), null);

        FutureTable restored = table(true);
        restored.call(NAME, "Idem", "task").producedBy(() -> {});
        restored.restore(new ImageReader(statics, List.of(image.finish().blob())));
        restored.reply(NAME, new int[] {Values.READY_FUTURE, Values.NULL}, Cell.NONE);

        assertThat(restored.keptForOthers()).containsExactly(NAME);
    }

    /** Its reader pins it only at its next checkpoint, and the commit of the last one may come before that. */
    @Test
    void aLinkThatIsNamedAfterACheckpointOutlastsItsCommit() {
        FutureTable home = table(true);
        Cell last = history(home);
        List<FutureName> keptAtCheckpoint = home.keptForOthers();

        assertThat(namedInAMessageWith(last)).containsExactly(last.name());
        home.forget(keptAtCheckpoint, Set.of());

        assertThat(home.has(last.name())).isTrue();
    }

    @Test
    void aRestoredShardNamesOnlyTheLinksThatItsCheckpointPinned() {
        Cell last = history(table(true));
        ValueBatch valueBatch = ValueBatch.ofSmall(new ValueBatch.Origin(0, 2), 2, List.of(last), 0, new byte[0]);
        for (boolean lacked : new boolean[] {true, false}) {
            FutureTable before = table(false);
            if (lacked) {
                var _ = before.named(last.name());
            }
            CellWriter held = CellWriter.forCheckpointOf(before);
            held.add(before.absorb(new WordCursor(valueBatch.contents()))[0]);
            var statics = StaticObjects.of(new TreeMap<>(), FutureTableTest.class.getClassLoader());
            var image = new ImageWriter(statics);
            Set<FutureName> pinned = before.save(image, held, null);

            FutureTable restored = table(false);
            Cell link = restored.named(last.name());
            restored.restore(new ImageReader(statics, List.of(image.finish().blob())));

            assertThat(pinned.contains(last.name())).isEqualTo(lacked);
            assertThat(namedInAMessageWith(link).contains(last.name())).isEqualTo(lacked);
        }
    }

    @Test
    void aHistoryOfLargeValuesThatNobodyHoldsIsForgottenAtOneCommit() {
        FutureTable home = table(true);
        var _ = history(home, 1000);

        home.forget(home.keptForOthers(), pinsOf(home));

        assertThat(home.keptForOthers()).isEmpty();
    }

    @Test
    void theLargeValuesBehindOneThatAnotherShardHasPinnedAreKept() {
        FutureTable home = table(true);
        var _ = history(home, 1000);
        Set<FutureName> pinned = new HashSet<>(pinsOf(home));
        pinned.add(new FutureName(7, 4));

        home.forget(home.keptForOthers(), pinned);

        assertThat(home.keptForOthers()).extracting(FutureName::number).containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 4L);
    }

    /** A replay's reply can come before its call, and the caller then gets all that it leads to. */
    @Test
    void soAreThoseBehindAReplyThatAwaitsItsCall() {
        FutureTable home = table(true);
        home.reply(new FutureName(7, 10), new int[1000], new Cell[] {history(home, 1000)});

        home.forget(home.keptForOthers(), pinsOf(home));

        assertThat(home.keptForOthers()).hasSize(10);
    }

    /** Takes a checkpoint of a shard whose objects hold no future. */
    private static Set<FutureName> pinsOf(FutureTable table) {
        var statics = StaticObjects.of(new TreeMap<>(), FutureTableTest.class.getClassLoader());
        return table.save(new ImageWriter(statics), CellWriter.forCheckpointOf(table), new DeferredValues());
    }

    @Test
    void aLinkIsNamedToOthersOnlyIfItsPinStands() {
        Cell link = history(table(true));
        FutureTable pinning = table(false);
        FutureTable withdrawing = table(false);
        var _ = mention(link, pinning, false);
        var _ = mention(link, withdrawing, false);

        assertThat(withdrawing.unpin(link.name())).isTrue();

        assertThat(mention(link, withdrawing, true).mayBeNamed()).isFalse();
        assertThat(mention(link, pinning, true).mayBeNamed()).isTrue();
        assertThat(pinning.unpin(link.name())).isFalse();
    }

    private static Cell mention(Cell link, FutureTable reader, boolean copied) {
        CellWriter writer = CellWriter.forMessage();
        writer.add(link);
        if (copied) {
            writer.addWanted(link);
        }
        var words = new WordBuffer();
        var _ = writer.writeTo(words);
        return reader.absorb(new WordCursor(Arrays.copyOf(words.array(), words.size())))[0];
    }

    private static Cell history(FutureTable home) {
        return history(home, 100);
    }

    /** Returns the last of some futures that have been passed on, each of whose values mentions the one before. */
    private static Cell history(FutureTable home, int words) {
        Cell[] previous = Cell.NONE;
        for (int number = 0; number < 10; number++) {
            Cell cell = home.call(new FutureName(7, number), "book", "post");
            home.escape(cell);
            home.reply(cell.name(), new int[words], previous);
            previous = new Cell[] {cell};
        }
        return previous[0];
    }

    private static List<FutureName> namedInAMessageWith(Cell cell) {
        CellWriter writer = CellWriter.forMessage();
        writer.add(cell);
        return writer.writeTo(new WordBuffer());
    }

    /** Gives the future a large value, which is an array that starts with {@code first}. */
    private static Cell filled(FutureTable home, int first) {
        int[] value = new int[1000];
        value[0] = first;
        var reply = new WordList();
        home.values().write(value, reply);
        home.keepForOthers(NAME, Arrays.copyOf(reply.array(), reply.size()));
        return requireNonNull(home.resolved(NAME));
    }

    /** It takes under a second. Looking at every value in every turn would take many minutes. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aRestoredObjectLooksOnlyForTheValuesThatItBorrowed() {
        int holders = 200_000;
        BorrowedParts borrowed = table(false).borrowed();
        for (int holder = 0; holder < holders; holder++) {
            var _ = borrowed.blank(holder, new SharedParts.Source(7, holder, 0), () -> new int[1]);
        }

        assertThat(LongStream.range(0, holders).filter(holder -> borrowed.areFilled(holder, () -> {})))
                .isEmpty();
        assertThat(borrowed.areFilled(holders, () -> {})).isTrue();
    }

    private static Cell take(FutureTable table, Cell large) {
        ValueBatch valueBatch = ValueBatch.ofLarge(new ValueBatch.Origin(0, 2), 2, large, 0, new byte[0]);
        return table.absorb(new WordCursor(valueBatch.contents()), valueBatch.largeValue())[0];
    }

    private static FutureTable table(boolean home) {
        var values = new Values(FutureTableTest.class.getClassLoader(), List.of());
        return new FutureTable(values, new SharedParts(), _ -> home, new Deaf(), _ -> {});
    }

    private static final class Deaf implements FutureTable.Listener {
        @Override
        public void wanted(FutureName name) {}

        @Override
        public void noLongerWanted(FutureName name) {}

        @Override
        public void released(FutureName name) {}

        @Override
        public void kept(Cell cell) {}

        @Override
        public void available(Cell cell) {}
    }
}
