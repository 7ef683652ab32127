package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.LocalVoters;
import idem.cluster.consensus.Replica;
import idem.cluster.ledger.Entry;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterId;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Real replicas on loopback, with no node around them. */
abstract class RatisGroup {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final long UNHELD = Long.MAX_VALUE;

    @TempDir
    Path root;

    final List<Member> members = new ArrayList<>();

    @AfterEach
    void stop() {
        members.forEach(Member::close);
    }

    /** Puts the leader first, once every voter has its whole log. */
    void found(int voters, int spares) throws Exception {
        List<Address> addresses = FreePorts.onLoopback(voters + spares);
        ClusterConfig config = ClusterConfig.onLoopback(addresses.subList(0, voters));
        for (Address address : addresses) {
            members.add(new Member(config, address));
        }
        await(() -> leader().filter(leader -> members.stream()
                        .limit(voters)
                        .allMatch(member -> member.replicas
                                .loaded()
                                .anyMatch(voter -> voter.report()
                                        .log()
                                        .equals(leader.voter().applied()))))
                .isPresent());
        Collections.swap(members, 0, members.indexOf(leader().orElseThrow()));
    }

    Replica successorOf(Member fallen) throws InterruptedException {
        members.remove(fallen);
        fallen.close();
        members.forEach(member -> member.holdAt(UNHELD));
        await(() -> leader().isPresent());
        return leader().orElseThrow().voter();
    }

    private Optional<Member> leader() {
        return members.stream()
                .filter(member -> member.replicas.leading().isPresent())
                .findAny();
    }

    static void await(BooleanSupplier condition) throws InterruptedException {
        for (long startNs = System.nanoTime(); !condition.getAsBoolean(); Thread.sleep(20)) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNs))
                    .as("the wait")
                    .isLessThan(PATIENCE);
        }
    }

    final class Member {
        final Address address;
        final LocalVoters replicas;
        private final Transport transport;
        private volatile long heldAt = UNHELD;
        private volatile int mostCallBytes = Integer.MAX_VALUE;

        Member(ClusterConfig config, Address address) throws IOException {
            this.address = address;
            Path folder = root.resolve("node-" + address.port());
            transport = Transport.listen(config, address, 1, false);
            VoterFolders.format(folder, config, address);
            var calls = new Calls(transport);
            var disk = new VoterFolders(
                    folder,
                    folder.resolve("mark"),
                    config,
                    calls,
                    new PartnerFile(root, address, ClusterGeneration.FIRST),
                    new ReconfigurationMarkerFile(root, address, ClusterGeneration.FIRST),
                    new RestartMarkerFile(null, config, address, ClusterGeneration.FIRST));
            replicas = new LocalVoters(disk, config, address, calls, transport.loop(), () -> {});
            calls.serve(this::answer);
            replicas.start();
        }

        /** From now on it logs nothing beyond an index, and confirms nothing, but still answers its leader. */
        void holdAt(long index) {
            heldAt = index;
        }

        void loseCallsOver(int bytes) {
            mostCallBytes = bytes;
        }

        Replica voter() {
            return replicas.loaded().findAny().orElseThrow();
        }

        long end() {
            return voter().report().log().index();
        }

        CompletableFuture<?> propose(Entry entry) {
            return voter().propose(voter().leadingTerm(), entry);
        }

        CompletableFuture<?> reconfigureWith(Member incoming) {
            VoterId replica = VoterId.create(voter().leadingTerm(), incoming.address, new Random());
            incoming.replicas.take(new Request.TakeReplica(replica, 0)).join();
            List<VoterId> all = new ArrayList<>(voter().configuration().replicas());
            all.add(replica);
            return voter().reconfigure(voter().leadingTerm(), all);
        }

        void reconfigureWithout(Member other) {
            List<VoterId> rest = new ArrayList<>(voter().configuration().replicas());
            rest.remove(other.voter().replica());
            var _ = voter().reconfigure(voter().leadingTerm(), rest);
        }

        void close() {
            transport.close();
            replicas.close();
        }

        private CompletableFuture<Reply> answer(Request request) {
            return switch (request) {
                case Request.Survey survey -> replicas.survey(survey);
                case Request.SurveyNode survey -> replicas.survey(survey);
                case Request.Raft call when call.body().length > mostCallBytes -> new CompletableFuture<>();
                case Request.Raft call when heldAt != UNHELD && call.kind() == Request.Raft.Kind.APPEND -> held(call);
                case Request.Raft call
                when heldAt == UNHELD || call.kind() != Request.Raft.Kind.SNAPSHOT -> replicas.deliver(call);
                default -> CompletableFuture.failedFuture(new IOException("not now"));
            };
        }

        private CompletableFuture<Reply> held(Request.Raft call) {
            try {
                AppendEntriesRequestProto sent = AppendEntriesRequestProto.parseFrom(call.body());
                byte[] taken = sent.toBuilder()
                        .clearEntries()
                        .addAllEntries(sent.getEntriesList().stream()
                                .filter(entry -> entry.getIndex() <= heldAt)
                                .toList())
                        .build()
                        .toByteArray();
                Reply unconfirmed = new Reply.Raft(AppendEntriesReplyProto.newBuilder()
                        .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
                        .setTerm(sent.getLeaderTerm())
                        .setNextIndex(sent.getPreviousLog().getIndex() + 1)
                        .build()
                        .toByteArray());
                return replicas.deliver(new Request.Raft(call.replica(), call.kind(), taken))
                        .thenCompose(_ -> transport.loop().pause(Duration.ofMillis(50)))
                        .thenApply(_ -> unconfirmed);
            } catch (InvalidProtocolBufferException e) {
                return CompletableFuture.failedFuture(e);
            }
        }
    }
}
