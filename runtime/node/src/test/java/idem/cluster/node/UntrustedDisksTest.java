package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case of docs/failures.md, against real nodes. */
@Execution(ExecutionMode.CONCURRENT)
class UntrustedDisksTest {
    /** Longer than a closed replica waits for a leader and then for silent peers, with time for an election on top. */
    private static final Duration LONG_ENOUGH_TO_GO_WRONG = Duration.ofSeconds(7);

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void survivesAPowerCut(int size) throws IOException {
        try (var cluster = new InProcessCluster(root, size)) {
            for (String name : List.of("first", "second")) {
                cluster.record(name);
                cluster.kill(cluster.addresses());
                cluster.start(cluster.addresses());
            }
            assertThat(cluster.recorded()).containsExactly("first", "second");
            cluster.awaitSettled(size);
        }
    }

    /** With plain Raft, the stale voter and the one that missed the entry elect a leader that lacks it. */
    @Test
    void aStaleVoterDoesNotOutvoteTheOnlyOtherHolder() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> nodes = leaderFirst(cluster);
            Address holder = nodes.get(0);
            Address stale = nodes.get(1);
            Address absent = nodes.get(2);
            Path backup = cluster.backUp(stale);
            cluster.kill(List.of(absent));
            cluster.record("saved");
            cluster.kill(List.of(holder, stale));
            cluster.restore(stale, backup);

            cluster.start(List.of(stale, absent));
            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
            cluster.start(List.of(holder));
            assertThat(cluster.recorded()).containsExactly("saved");
            cluster.awaitSettled(3);
        }
    }

    @Test
    void wipedVotersBeginNoHistoryEvenIfFormattedAgain() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            cluster.record("saved");
            List<Address> nodes = leaderFirst(cluster);
            cluster.kill(nodes);
            List<Address> wiped = nodes.subList(1, 3);
            for (Address node : wiped) {
                cluster.wipe(node);
                Node.format(cluster.config, node, cluster.data(node));
            }
            cluster.start(wiped);
            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
        }
    }

    @Test
    void fiveWaitForTheLastAndRecoverThoughTwoAreStaleAndTwoMissedTheEntry() throws IOException {
        try (var cluster = new InProcessCluster(root, 5)) {
            List<Address> nodes = leaderFirst(cluster);
            Path backup = cluster.backUp(nodes.get(2));
            Path otherBackup = cluster.backUp(nodes.get(1));
            cluster.kill(nodes.subList(3, 5));
            cluster.record("saved");
            cluster.kill(nodes.subList(0, 3));
            cluster.restore(nodes.get(2), backup);
            cluster.restore(nodes.get(1), otherBackup);

            cluster.start(nodes.subList(1, 5));
            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
            cluster.start(nodes.subList(0, 1));
            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"wiped", "torn", "corrupt"})
    void survivesAPowerCutThatDamagesTheLeadersDisk(String damage) throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            cluster.record("saved");
            Address victim = cluster.client.status().leader().address();
            cluster.kill(cluster.addresses());
            for (Path segment : cluster.logSegments(victim)) {
                byte[] bytes = Files.readAllBytes(segment);
                int entry = new String(bytes, StandardCharsets.ISO_8859_1).indexOf("saved");
                assertThat(entry).isPositive();
                bytes[entry] ^= 1;
                Files.write(segment, damage.equals("torn") ? Arrays.copyOf(bytes, entry) : bytes);
            }
            if (damage.equals("wiped")) {
                cluster.wipe(victim);
            }
            cluster.start(cluster.addresses());
            assertThat(cluster.recorded()).containsExactly("saved");
            cluster.awaitSettled(3);
        }
    }

    @Test
    void survivesAPowerCutThatTearsTheSameEntryOnEveryDisk() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            cluster.record("saved");
            cluster.kill(cluster.addresses());
            for (Address node : cluster.addresses()) {
                for (Path segment : cluster.logSegments(node)) {
                    if (segment.toString().contains("inprogress")) {
                        tearANewEntry(segment);
                    }
                }
            }
            cluster.start(cluster.addresses());
            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    @Test
    void aStaleVoterIsCaughtUpFromASnapshotAndThenCountedOn() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> nodes = leaderFirst(cluster);
            Address stale = nodes.get(1);
            Path backup = cluster.backUp(stale);
            cluster.record("saved");
            String padding = padUntilTrimmed(cluster, nodes.get(0));

            cluster.kill(List.of(stale));
            cluster.restore(stale, backup);
            cluster.start(List.of(stale));
            cluster.awaitStatus(status -> status.settled()
                    && status.live().size() == 3
                    && status.live().stream().anyMatch(node -> node.node() == 3));
            InProcessCluster.await(() -> !Files.exists(cluster.data(stale)
                    .resolve("control/0-" + cluster.addresses().indexOf(stale))));

            cluster.kill(nodes);
            cluster.wipe(nodes.get(0));
            cluster.start(nodes);
            assertThat(cluster.recorded()).containsExactly("saved", padding);
        }
    }

    @Test
    void aVoterWithATrimmedLogAndNoReadableSnapshotCountsAsLost() throws IOException {
        try (var cluster = new InProcessCluster(root, 3);
                Transport transport = Transport.client(cluster.config)) {
            List<Address> nodes = leaderFirst(cluster);
            Address victim = nodes.getFirst();
            cluster.record("saved");
            String padding = padUntilTrimmed(cluster, victim);
            cluster.kill(nodes);
            try (Stream<Path> paths = Files.walk(cluster.data(victim))) {
                for (Path snapshotOrDigest : paths.filter(
                                path -> path.toString().contains("/snapshot."))
                        .toList()) {
                    Files.writeString(snapshotOrDigest, "0");
                }
            }

            cluster.start(List.of(victim));
            Calls calls = new Calls(transport);
            Request survey = new Request.Survey("0-" + cluster.addresses().indexOf(victim), null);
            InProcessCluster.await(() -> calls.send(victim, survey, Duration.ofSeconds(1))
                    .handle((reply, _) -> reply instanceof Reply.Surveyed(var report, var _) && report == null)
                    .join());
            cluster.start(nodes.subList(1, 3));
            assertThat(cluster.recorded()).containsExactly("saved", padding);
        }
    }

    @Test
    void damagedDigestsOfSnapshotsLoseNothingOnAnyVoter() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> nodes = leaderFirst(cluster);
            cluster.record("saved");
            String padding = padUntilTrimmed(cluster, nodes.getFirst());
            cluster.kill(nodes);
            try (Stream<Path> paths = Files.walk(root)) {
                List<Path> digests =
                        paths.filter(path -> path.toString().endsWith(".md5")).toList();
                assertThat(digests).isNotEmpty();
                for (Path digest : digests) {
                    Files.writeString(digest, "0");
                }
            }

            cluster.start(nodes);
            assertThat(cluster.recorded()).containsExactly("saved", padding);
            cluster.awaitSettled(3);
        }
    }

    /** Appends an entry of 2,048 bytes, of which only the first sectors reached the disk. */
    private static void tearANewEntry(Path segment) throws IOException {
        byte[] whole = Files.readAllBytes(segment);
        byte[] torn = Arrays.copyOf(whole, whole.length + 4096);
        Arrays.fill(torn, whole.length, (whole.length + 1024) / 512 * 512, (byte) 0x10);
        torn[whole.length] = (byte) 0x80;
        Files.write(segment, torn);
    }

    /** Holds one run again and again, and returns its name. The ledger stays small while the log grows. */
    private static String padUntilTrimmed(InProcessCluster cluster, Address node) {
        String padding = "x".repeat(8000);
        cluster.record(padding);
        String identity = cluster.client.status().runs().getLast().identity();
        try (ExecutorService clients = Executors.newFixedThreadPool(16)) {
            IntStream.range(0, 1300).forEach(_ -> clients.execute(() -> cluster.client.hold(identity, padding)));
        }
        InProcessCluster.await(() -> isTrimmed(cluster, node));
        return padding;
    }

    private static boolean isTrimmed(InProcessCluster cluster, Address node) {
        try {
            return cluster.logSegments(node).stream()
                    .noneMatch(path -> path.toString().matches(".*log_(inprogress_0|0-.*)"));
        } catch (IOException | UncheckedIOException renamedMeanwhile) {
            return false;
        }
    }

    private static List<Address> leaderFirst(InProcessCluster cluster) {
        Address leader = cluster.client.status().leader().address();
        return Stream.concat(Stream.of(leader), cluster.addresses().stream())
                .distinct()
                .toList();
    }
}
