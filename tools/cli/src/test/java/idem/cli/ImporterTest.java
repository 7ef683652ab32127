package idem.cli;

import static idem.cli.OldCluster.hashesIn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.RunRecord;
import idem.cluster.node.Node;
import idem.cluster.node.disk.DiskReader;
import idem.cluster.store.Folders;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.upgrade.Importer;
import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports single folders. It is here, and not beside the importer, to share the frozen clusters with {@link OtherFormatTest}. */
class ImporterTest {
    private record Proposal(@Tag(1) long term, @Tag(2) Entry entry) {}

    @TempDir
    Path folder;

    /** The old build made the snapshots, so this compares the importer's account of its commands with the real thing. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aVoterThatReplaysItsWholeLogAgreesWithOneThatHasASnapshot(int format) throws IOException {
        OldCluster withSnapshot = OldCluster.unpack(format, folder.resolve("a"));
        OldCluster without = OldCluster.unpack(format, folder.resolve("b"));
        assertThat(without.replicaFiles(0, "snapshot.*")).isNotEmpty();
        for (Path snapshot : without.replicaFiles(0, "snapshot.*")) {
            Files.delete(snapshot);
        }

        withSnapshot.open(0);
        without.open(0);

        Ledger replayed = ledgerOf(without);
        assertThat(replayed.runs())
                .extracting(RunRecord::identity)
                .isEqualTo(without.runs().stream().map(OldCluster.Run::identity).toList());
        assertThat(replayed).usingRecursiveComparison().ignoringFields("moved").isEqualTo(ledgerOf(withSnapshot));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void anImportThatIsCutOffAfterAnyStepIsFinishedAtTheNextStart(int format) throws IOException {
        OldCluster whole = OldCluster.unpack(format, folder.resolve("whole"));
        whole.open(0);
        Map<Path, String> expected = hashesIn(whole.data(0));

        boolean stepsRemain = true;
        for (int steps = 0; stepsRemain; steps++) {
            OldCluster old = OldCluster.unpack(format, folder.resolve("cut"));
            stepsRemain = importPartly(old.data(0), steps);
            old.open(0);
            assertThat(hashesIn(old.data(0))).as("after %d steps", steps).isEqualTo(expected);
            Folders.delete(folder.resolve("cut"));
        }
    }

    /** These marks are what a crash in an earlier build's takeover, or the loss of a file, may leave. The records are of the lowest format. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "1.mirror",
                "1 1.mirror 2",
                "1 1.mirror 2.mirror",
                "1 1.mirror 2 2.mirror",
                "1.mirror 2 2.mirror",
                "2 2.mirror 3",
                "2.mirror 3 3.mirror"
            })
    void anyMarksThatAnEarlierBuildMayHaveLeftGiveTheSameImport(String marks) throws IOException {
        int format = Integer.parseInt(marks.substring(0, 1));
        OldCluster usual = OldCluster.unpack(format, folder.resolve("usual"));
        OldCluster odd = OldCluster.unpack(format, folder.resolve("odd"));
        Files.delete(odd.data(0).resolve("format-" + format));
        Files.delete(odd.data(0).resolve("format-" + format + ".mirror"));
        for (String mark : List.of(marks.split(" "))) {
            Files.createFile(odd.data(0).resolve("format-" + mark));
        }

        usual.open(0);
        odd.open(0);

        assertThat(hashesIn(odd.data(0))).isEqualTo(hashesIn(usual.data(0)));
    }

    @Test
    void aFolderIsLeftAsItIsIfAnyOfItCannotBeRead() throws IOException {
        OldCluster old = OldCluster.unpack(3, folder);
        SealedFile.write(
                old.replicaFiles(0, "snapshot[^m]*").getFirst().resolveSibling("snapshot.9_999999"), new byte[] {7});
        Files.delete(old.data(1).resolve("index"));
        Files.createDirectory(old.data(1).resolve("index"));
        Map<Path, String> before = hashesIn(old.folder());
        ClusterConfig other =
                ClusterConfig.onLoopback(ClusterConfig.load(old.folder()).founders());

        assertThatThrownBy(() -> old.open(0)).hasMessageContaining("no known build wrote");
        assertThatThrownBy(() -> old.open(1))
                .hasMessageContaining("can't read " + old.data(1).resolve("index"));
        assertThatThrownBy(() -> Node.format(other, other.founders().get(2), old.data(2)))
                .hasMessageContaining("belongs to another cluster");

        assertThat(hashesIn(old.folder())).isEqualTo(before);
    }

    /** Were it hidden, a voter would vouch for a log that lacks entries, and a disk would delete results that it can't name. */
    @Test
    void damageStillShowsAfterTheImport() throws IOException {
        OldCluster old = OldCluster.unpack(3, folder);
        Path log = old.replicaFiles(0, "log_inprogress.*").getFirst();
        flip(log, writtenLength(Files.readAllBytes(log)) - 10);
        flip(old.data(0).resolve("index"), 500);

        old.open(0);

        assertThat(new DiskReader(old.data(0)).contents().unreadable())
                .satisfiesExactlyInAnyOrder(
                        file -> assertThat(file).contains("log_inprogress"),
                        file -> assertThat(file).endsWith("index"));
    }

    @Test
    void aTornEndOfTheLogAndOneCopyOfASmallFileCostNothing() throws IOException {
        OldCluster old = OldCluster.unpack(3, folder);
        Path log = old.replicaFiles(0, "log_inprogress.*").getFirst();
        byte[] bytes = Files.readAllBytes(log);
        Arrays.fill(bytes, (writtenLength(bytes) - 5) / 512 * 512, bytes.length, (byte) 0);
        Files.write(log, bytes);
        flip(old.data(0).resolve("identity"), 9);

        old.open(0);

        assertThat(new DiskReader(old.data(0)).contents().unreadable()).isEmpty();
        assertThat(ledgerOf(old).runs()).hasSizeGreaterThanOrEqualTo(old.runs().size() - 1);
        assertThat(old.data(0).resolve("identity"))
                .hasSameBinaryContentAs(old.data(0).resolve("identity.mirror"));
    }

    /** Does so many of an import's steps, of which the first leaves half a file. Says whether there are more. */
    private static boolean importPartly(Path data, int steps) throws IOException {
        Importer.read(data).prepare();
        Path prepared = data.resolve("importing-4");
        if (steps == 0) {
            Files.write(prepared.resolve("index"), new byte[3]);
            return true;
        }
        Files.createFile(data.resolve("format-4"));
        Path replaced = Files.createDirectory(data.resolve(Importer.REPLACED));
        List<Path> names;
        try (Stream<Path> files = Files.list(prepared)) {
            names = files.map(Path::getFileName).sorted().toList();
        }
        for (int move = 0; move < steps - 1; move++) {
            Path name = names.get(move / 2);
            Files.move(
                    (move % 2 == 0 ? data : prepared).resolve(name), (move % 2 == 0 ? replaced : data).resolve(name));
        }
        return steps <= 2 * names.size();
    }

    /** Applies all of the first node's log to its snapshot, as its voter would once that was committed. */
    private static Ledger ledgerOf(OldCluster cluster) throws IOException {
        Ledger ledger = Ledger.EMPTY;
        for (Path snapshot : cluster.replicaFiles(0, "snapshot.*")) {
            ledger = RecordCodec.of(Ledger.class).decode(SealedFile.read(snapshot));
        }
        List<LogEntryProto> log = new ArrayList<>();
        for (Path segment : cluster.replicaFiles(0, "log_.*")) {
            LogSegment.readSegmentFile(
                    segment.toFile(),
                    LogSegmentPath.matchLogSegment(segment).getStartEnd(),
                    SizeInBytes.valueOf("4MB"),
                    CorruptionPolicy.EXCEPTION,
                    null,
                    log::add);
        }
        log.sort(Comparator.comparingLong(LogEntryProto::getIndex));
        for (LogEntryProto logged : log) {
            if (logged.hasStateMachineLogEntry()) {
                byte[] bytes = logged.getStateMachineLogEntry().getLogData().toByteArray();
                ledger = ledger.apply(
                        RecordCodec.of(Proposal.class).decode(bytes).entry());
            }
        }
        return ledger;
    }

    private static int writtenLength(byte[] log) {
        int length = log.length;
        while (log[length - 1] == 0) {
            length--;
        }
        return length;
    }

    private static void flip(Path file, int at) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[at] ^= 4;
        Files.write(file, bytes);
    }
}
