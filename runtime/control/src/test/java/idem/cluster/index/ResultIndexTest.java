package idem.cluster.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.IndexFeed;
import idem.cluster.ledger.IndexOutline;
import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.IndexedRun;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.Tombstones;
import idem.cluster.store.DurableFiles;
import idem.cluster.store.ResultLabel;
import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultIndexTest {
    @TempDir
    Path folder;

    @Test
    void anyFlippedByteOrTornEndCostsOneRecordAndTheLeaderSendsThatAgain() throws IOException {
        Path file = folder.resolve("index");
        ResultIndex index = new ResultIndex(file);
        for (int results = 1; results <= 3; results++) {
            catchUp(index, ledgerWith(results));
        }
        byte[] whole = Files.readAllBytes(file);
        for (int at = 0; at < whole.length; at++) {
            byte[] flipped = whole.clone();
            flipped[at] ^= 0x10;
            Files.write(file, flipped);
            assertThat(namesIn(file)).as("byte " + at).hasSize(2);
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, at))) {
                Files.write(file, damaged);
                // Each mending syncs, so only some places are tried.
                if (at % 16 == 0) {
                    catchUp(new ResultIndex(file), ledgerWith(3));
                    assertThat(namesIn(file)).containsExactlyInAnyOrder("r0", "r1", "r2");
                }
            }
        }
    }

    @Test
    void aLongRunComesInPartsAndOnlyOnce() throws IOException {
        Path file = folder.resolve("index");
        catchUp(new ResultIndex(file), ledgerWith(2500));

        assertThat(ResultIndex.read(file).map(part -> part.confirmed().size())).containsExactly(1000, 1000, 500);
        IndexOutline outline = new ResultIndex(file).positions().outline(Set.of(), Set.of());
        assertThat(new IndexFeed().answer(outline, ledgerWith(2500)).updates()).isEmpty();
    }

    @Test
    void aResultThatIsCutAnewIsSentAgain() throws IOException {
        var index = new ResultIndex(folder.resolve("index"));
        catchUp(index, ledgerWith(cutInto("a", "bc")));

        catchUp(index, ledgerWith(cutInto("ab", "c")));

        assertThat(List.of("ab", "c")).allMatch(index::names);
    }

    @Test
    void aResultThatIsCutAnewIsConfirmedOnceMore() throws IOException {
        Path file = folder.resolve("index");
        var index = new ResultIndex(file);
        for (List<SavedResult> cut : List.of(cutInto("a", "bc"), cutInto("ab", "c"), cutInto("ab", "c"))) {
            index.confirm(1, "run", RunSerial.NONE, cut);
        }

        assertThat(ResultIndex.read(file).map(RunListing::confirmed))
                .containsExactly(cutInto("a", "bc"), cutInto("ab", "c"));
    }

    @Test
    void anIndexOfFormat7IsNotSentItsRunsAgain() {
        int digest = 31 * (31 * Objects.hash(1L, true, 1) + "large".hashCode()) + "abc".hashCode();
        var held = new IndexOutline(
                Map.of("run", new IndexedRun(new IndexUpdate.Position(1, digest, false), 0)), Set.of(), 1, 0);

        assertThat(new IndexFeed().answer(held, ledgerWith(cutInto("a", "bc"))).updates())
                .isEmpty();
    }

    @Test
    void aReaderIsToldOfDamage() throws IOException {
        Path file = folder.resolve("index");
        catchUp(new ResultIndex(file), ledgerWith(2500));
        List<String> told = new ArrayList<>();
        assertThat(ResultIndex.read(file, _ -> {}, told::add)).hasSize(3);
        assertThat(told).isEmpty();

        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, 0, 100, (byte) 0);
        Files.write(file, bytes);

        assertThat(ResultIndex.read(file, _ -> {}, told::add)).hasSize(2);
        assertThat(told).containsExactly(file.toString());
    }

    @Test
    void aDeletedRunsBlobsAreNoLongerNamedUnlessAnotherRunSharesThem() throws IOException {
        Path file = folder.resolve("index");
        var index = new ResultIndex(file);
        label(index, "run", 5, "own");
        label(index, "run", 5, "shared");
        label(index, "same number in another history", 6, "shared");

        index.keepTombstones(tombstoneOfRun());
        assertThat(index.compact()).containsExactly("run");
        label(index, "run", 5, "late");

        for (ResultIndex opened : List.of(index, new ResultIndex(file))) {
            assertThat(Stream.of("own", "shared", "late").filter(opened::names)).containsExactly("shared");
            assertThat(opened.summary().known()).containsOnlyKeys("same number in another history");
            assertThat(opened.tombstones()).isEqualTo(tombstoneOfRun());
        }
    }

    @Test
    void norAreTheyAfterARestartThatFindsThemOnTheDisk() throws IOException {
        assertThat(namesADeletedBlobAfterARestart()).isFalse();
    }

    @Test
    void evenIfTheIndexWasDamagedBeforeTheRun() throws IOException {
        Files.writeString(folder.resolve("index"), "what is left of a record");

        assertThat(namesADeletedBlobAfterARestart())
                .as("the deleted run's blob is kept")
                .isFalse();
    }

    private boolean namesADeletedBlobAfterARestart() throws IOException {
        String hash = "a".repeat(64);
        var blobs = new DurableFiles(folder);
        ResultIndex index = ResultIndex.open(folder.resolve("index"), blobs);
        Files.createFile(Files.createDirectory(folder.resolve("copies")).resolve(hash));
        label(index, "run", 5, hash);
        index.keepTombstones(tombstoneOfRun());
        assertThat(index.compact()).containsExactly("run");
        return ResultIndex.open(folder.resolve("index"), blobs).names(hash);
    }

    @Test
    void aCompactionFollowsACrashAndKeepsTheMarkOfDamageAndTheHighestNumber() throws IOException {
        Path file = Files.writeString(folder.resolve("index"), "what is left of a record");
        var crashed = new ResultIndex(file);
        label(crashed, "run", 5, "own");
        crashed.keepLastRun(1001);
        crashed.keepTombstones(tombstoneOfRun());

        assertThat(new ResultIndex(file).compact()).containsExactly("run");

        List<String> told = new ArrayList<>();
        assertThat(ResultIndex.read(file, _ -> {}, told::add)).isEmpty();
        assertThat(told).hasSize(1);
        assertThat(new ResultIndex(file).lastRun()).isEqualTo(1001);
    }

    /** A folder in the draft's place stands for a disk with no room for a second copy. */
    @Test
    void aDeletedRunsBlobsAreGivenUpThoughTheIndexCannotBeRewritten() throws IOException {
        var index = new ResultIndex(folder.resolve("index"));
        label(index, "run", 5, "own");
        label(index, "run", 5, "shared");
        label(index, "another", 6, "shared");
        Path obstacle = Files.createDirectories(folder.resolve("index.draft/obstacle"));
        index.keepTombstones(tombstoneOfRun());

        assertThatThrownBy(index::compact).isInstanceOf(IOException.class);

        assertThat(Stream.of("own", "shared").filter(index::names)).containsExactly("shared");
        Files.delete(obstacle);
        Files.delete(folder.resolve("index.draft"));
        assertThat(index.compact()).containsExactly("run");
    }

    private static void label(ResultIndex index, String identity, long nonce, String hash) throws IOException {
        index.label(new ResultLabel(1, identity, new RunSerial(nonce, 1), hash), new BlobRef(hash, 1, List.of()));
    }

    private static Tombstones tombstoneOfRun() {
        return Ledger.EMPTY
                .apply(new Entry.Submit(
                        "run", Origin.UNKNOWN, RunState.stopped(Phase.CANCELLED, List.of(), null, ""), 5))
                .apply(new Entry.Delete("run"))
                .deletions()
                .tombstones();
    }

    private static void catchUp(ResultIndex index, Ledger ledger) throws IOException {
        var _ = new ModelLeader(index, ledger).catchUp();
    }

    private static Ledger ledgerWith(int results) {
        List<SavedResult> saved = IntStream.range(0, results)
                .mapToObj(n -> new SavedResult("r" + n, new BlobRef("hash" + n, n, List.of())))
                .toList();
        return ledgerWith(saved);
    }

    private static List<SavedResult> cutInto(String... hashes) {
        List<BlobRef> chunks =
                Stream.of(hashes).map(hash -> new BlobRef(hash, 1, List.of())).toList();
        return List.of(SavedResult.of("large", String.join("", hashes), chunks));
    }

    private static Ledger ledgerWith(List<SavedResult> saved) {
        RunState state = RunState.stopped(Phase.RUNNING, saved, null, "");
        return Ledger.EMPTY.apply(new Entry.Submit("run", Origin.UNKNOWN, state));
    }

    private static List<String> namesIn(Path file) {
        return RunListing.byRun(ResultIndex.read(file)).stream()
                .flatMap(run -> run.confirmed().stream())
                .map(SavedResult::name)
                .toList();
    }
}
