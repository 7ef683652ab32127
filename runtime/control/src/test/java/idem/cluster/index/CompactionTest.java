package idem.cluster.index;

import static idem.cluster.index.ModelLeader.stoppedRun;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.Tombstones;
import idem.cluster.store.ResultLabel;
import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class CompactionTest {
    private static final int RESULTS = 3000;

    @TempDir
    Path folder;

    private final Ledger ledger = Ledger.EMPTY
            .apply(stoppedRun("kept", RESULTS))
            .apply(stoppedRun("deleted", 2))
            .apply(stoppedRun("deleted later", 2));
    private final Tombstones first = tombstonesAfter(new Entry.Delete("deleted"));

    /** Does something before each step of a compaction. */
    private interface Step {
        void take(String name) throws IOException;
    }

    /** A log that knows what a power cut would leave of it. */
    private static final class FragileLog implements RecordLog {
        final List<byte[]> records = new ArrayList<>();
        List<byte[]> synced = List.of();
        Step before = _ -> {};
        boolean isFull;

        @Override
        public void append(byte[] content) throws IOException {
            if (isFull) {
                throw new IOException("No space left on device");
            }
            records.add(content);
        }

        @Override
        public void sync() {
            synced = List.copyOf(records);
        }

        @Override
        public long length() {
            return records.stream().mapToLong(record -> record.length).sum();
        }

        @Override
        public Contents read(long from, long to, Taker taker) throws IOException {
            long at = 0;
            for (byte[] record : List.copyOf(records)) {
                if (from <= at && at < to) {
                    before.take("read");
                    taker.take(record);
                }
                at += record.length;
            }
            return new Contents(List.of(), false, false);
        }

        @Override
        public Draft beginDraft(long bytes) throws IOException {
            before.take("begin");
            List<byte[]> drafted = new ArrayList<>();
            return new Draft() {
                @Override
                public void append(byte[] content) throws IOException {
                    before.take("write");
                    drafted.add(content);
                }

                @Override
                public void sync() throws IOException {
                    before.take("sync");
                }

                @Override
                public void replaceLog() throws IOException {
                    before.take("replace");
                    records.clear();
                    records.addAll(drafted);
                }

                @Override
                public void close() throws IOException {
                    before.take("close");
                }
            };
        }
    }

    @Test
    void anAppendWaitsOnlyForWhatCameDuringTheLastSync() throws IOException {
        var log = new FragileLog();
        ResultIndex index = indexWithADeletedRun(log);
        List<String> underTheLock = new ArrayList<>();
        log.before = step -> {
            if (Thread.holdsLock(index)) {
                underTheLock.add(step);
            } else if (step.equals("sync")) {
                label(index, "meanwhile");
            }
        };

        assertThat(index.compact()).containsExactly("deleted");

        assertThat(underTheLock).containsExactly("read", "write", "replace");
    }

    @Test
    void anIndexThatWasCutShortIsRewrittenOnce() throws IOException {
        Path file = folder.resolve("index");
        var index = new ResultIndex(file);
        var leader = new ModelLeader(index, Ledger.EMPTY.apply(stoppedRun("deleted", 2)));
        var _ = leader.catchUp();
        var _ = leader.apply(stoppedRun("kept", RESULTS)).catchUp();
        RecordLog.in(file).sync();
        try (var cut = new RandomAccessFile(file.toFile(), "rw")) {
            // The note of the synced length then stays ahead of the file.
            cut.setLength(cut.length() / 10);
        }
        var reopened = new ResultIndex(file);
        reopened.keepTombstones(
                leader.apply(new Entry.Delete("deleted")).ledger.deletions().tombstones());

        assertThat(reopened.compact()).containsExactly("deleted");

        assertThat(reopened.needsCompacting()).isFalse();
        assertThat(RecordLog.in(file).readAll().damaged()).isFalse();
    }

    @Test
    void aPowerCutAtAnyStepKeepsAllThatWasSyncedAndEveryTombstone() throws IOException {
        var log = new FragileLog();
        ResultIndex index = indexWithADeletedRun(log);
        Tombstones later = first.plus(tombstonesAfter(new Entry.Delete("deleted later")));
        List<String> labels = new ArrayList<>();
        Step cut = _ -> {
            // The name of a draft that has taken the log's place may or may not have reached the disk.
            for (List<byte[]> left : List.of(log.synced, log.records)) {
                var disk = new FragileLog();
                disk.records.addAll(left);
                var reopened = new ResultIndex(disk);
                assertThat(labels).allMatch(reopened::names).allMatch(index::names);
                assertThat(reopened.names("kept/" + (RESULTS - 1))).isTrue();
                assertThat(reopened.tombstones()).isEqualTo(index.tombstones());
                assertThat(reopened.summary()).isEqualTo(index.summary());
            }
        };
        log.before = step -> {
            cut.take(step);
            if (!Thread.holdsLock(index)) {
                label(index, "meanwhile " + labels.size());
                labels.add("meanwhile " + labels.size());
                index.keepTombstones(labels.size() > 3 ? later : first);
            }
        };

        assertThat(index.compact()).containsExactly("deleted");
        log.before = cut;
        assertThat(index.compact()).containsExactly("deleted later");

        cut.take("end");
        assertThat(List.of("deleted/0", "deleted later/0")).noneMatch(index::names);
        assertThat(index.needsCompacting()).isFalse();
    }

    @Test
    void aHoldThatComesMeanwhileSavesItsRun() throws IOException {
        var log = new FragileLog();
        ResultIndex index = indexWithADeletedRun(log);
        Tombstones held = tombstonesAfter(new Entry.ChangeHold("deleted", "audit", 1, List.of()));
        log.before = step -> {
            if (step.equals("sync")) {
                index.keepTombstones(held);
            }
        };

        assertThat(index.compact()).isEmpty();
        assertThat(index.compact()).isEmpty();

        assertThat(List.of(index, new ResultIndex(log))).allMatch(opened -> opened.names("deleted/1"));
    }

    @Test
    void aDiskWithNoRoomForATombstoneGivesUpTheBlobsAndNeverClaimsToHaveNotedIt() throws IOException {
        var log = new FragileLog();
        var index = new ResultIndex(log);
        var leader = new ModelLeader(index, ledger);
        var _ = leader.catchUp();
        log.isFull = true;
        log.before = step -> {
            if (step.equals("begin")) {
                throw new IOException("no room");
            }
        };

        assertThatThrownBy(leader.apply(new Entry.Delete("deleted"))::answerOnce)
                .hasMessageContaining("No space");
        assertThatThrownBy(index::compact).hasMessage("no room");

        assertThat(index.names("deleted/0")).isFalse();
        assertThatThrownBy(() -> index.keepTombstones(first)).hasMessageContaining("No space");
        log.isFull = false;
        var _ = leader.catchUp();
        assertThat(new ResultIndex(log).tombstones()).isEqualTo(first);
    }

    @Test
    void aFullDiskIsNotReadAgainAtEachTry() throws IOException {
        var log = new FragileLog();
        ResultIndex index = indexWithADeletedRun(log);
        var reads = new AtomicInteger();
        log.before = step -> {
            if (step.equals("begin")) {
                throw new IOException("no room");
            }
            reads.incrementAndGet();
        };
        assertThatThrownBy(index::compact).hasMessage("no room");
        reads.set(0);

        assertThatThrownBy(index::compact).hasMessage("no room");

        assertThat(reads).hasValue(0);
    }

    /** A folder in the draft's place stands for a disk with no room for a second copy. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void withNoRoomForADraftTheDeletedRecordsAreFreedWhereTheyAre() throws Exception {
        Path path = folder.resolve("index");
        var index = new ResultIndex(path);
        Ledger three = Ledger.EMPTY
                .apply(stoppedRun("before", RESULTS))
                .apply(stoppedRun("deleted", 10 * RESULTS))
                .apply(stoppedRun("after", RESULTS));
        var leader = new ModelLeader(index, three);
        var _ = leader.catchUp();
        long before = kibOnDisk(path);
        Path obstacle = Files.createDirectories(folder.resolve("index.draft/obstacle"));
        var _ = leader.apply(new Entry.Delete("deleted")).catchUp();

        assertThatThrownBy(index::compact).isInstanceOf(IOException.class);

        assertThat(kibOnDisk(path)).isLessThan(before / 3);
        Runnable isWhole = () -> assertThat(RunListing.byRun(ResultIndex.read(path, _ -> {}, Assertions::fail)))
                .isEqualTo(leader.ledger.runs().stream().map(RunRecord::listing).toList());
        isWhole.run();
        Files.delete(obstacle);
        assertThat(index.compact()).containsExactly("deleted");
        assertThat(Files.size(path) >> 10).isLessThan(before / 3);
        isWhole.run();
    }

    private static long kibOnDisk(Path file) throws IOException {
        Process du = new ProcessBuilder("du", "-k", file.toString()).start();
        return Long.parseLong(du.inputReader().readLine().split("\\s")[0]);
    }

    @Test
    void theHeapHoldsOnlyAFewRecordsAtATime() throws IOException {
        Path path = folder.resolve("index");
        var file = new RecordFile(path);
        var mostBytes = new AtomicLong();
        var index = new ResultIndex(new RecordLog() {
            @Override
            public void append(byte[] content) throws IOException {
                file.append(content);
            }

            @Override
            public void sync() throws IOException {
                file.sync();
            }

            @Override
            public long length() throws IOException {
                return file.length();
            }

            @Override
            public Contents read(long from, long to, Taker taker) throws IOException {
                Contents rest = file.read(from, to, taker);
                mostBytes.accumulateAndGet(liveBytes(), Math::max);
                return rest;
            }

            @Override
            public Draft beginDraft(long bytes) throws IOException {
                return file.beginDraft(bytes);
            }
        });
        var _ = new ModelLeader(index, ledger).catchUp();
        RunListing kept = ledger.runs().getFirst().listing().withoutStop();
        while (file.length() < 32 << 20) {
            index.keep(List.of(kept, kept, kept, kept));
        }
        index.keepTombstones(first);
        mostBytes.set(0);
        long before = liveBytes();

        assertThat(index.compact()).containsExactly("deleted");

        assertThat(mostBytes.get() - before).isLessThan(file.length() / 4);
    }

    private static long liveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private ResultIndex indexWithADeletedRun(RecordLog log) throws IOException {
        var index = new ResultIndex(log);
        var _ = new ModelLeader(index, ledger).catchUp();
        index.keepTombstones(first);
        return index;
    }

    private static void label(ResultIndex index, String hash) throws IOException {
        index.label(new ResultLabel(9, "running", new RunSerial(7, 9), hash), new BlobRef(hash, 1, List.of()));
    }

    private Tombstones tombstonesAfter(Entry entry) {
        return ledger.apply(entry).deletions().tombstones();
    }
}
