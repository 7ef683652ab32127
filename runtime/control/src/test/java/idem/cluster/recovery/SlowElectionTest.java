package idem.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.RunSerials;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.CopyStatus;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A real voter would have to be starved for a minute first, so this one only answers as such a voter does. */
@Execution(ExecutionMode.CONCURRENT)
class SlowElectionTest {
    private static final Duration ALLOWANCE = Duration.ofSeconds(16);
    private static final Duration ELECTION = Duration.ofSeconds(9);

    private final AtomicLong firstAskedNs = new AtomicLong();

    @Test
    void aRecoveryKeepsAGroupWhoseTimeoutsHaveGrown() throws IOException, InterruptedException {
        assertThatTheGroupIsKept(this::answer);
    }

    @Test
    void andOneWhoseLeaderIsBusyForLongerThanAnElectionTakes() throws IOException, InterruptedException {
        assertThatTheGroupIsKept((request, self) -> switch (request) {
            case Request.Allowance _ -> new Reply.Allowance(0);
            case Request.WhoLeads _ -> new Reply.Redirect(new Leader(2, self));
            case Request.ConfirmGroup _ when !isElected() -> Reply.NotYet.BUSY;
            default -> answer(request, self);
        });
    }

    private static void assertThatTheGroupIsKept(BiFunction<Request, Address, Reply> answers)
            throws IOException, InterruptedException {
        Address address = FreePorts.onLoopback(1).getFirst();
        ClusterConfig config = ClusterConfig.onLoopback(List.of(address));
        try (Transport voter = Transport.listen(config, address, 1, false)) {
            new Calls(voter).serve(request -> CompletableFuture.completedFuture(answers.apply(request, address)));

            try (Recovery recovery = Recovery.inspect(config, List.of())) {
                assertThat(recovery.needsNewGroup()).isFalse();
            }
        }
    }

    private Reply answer(Request request, Address self) {
        var leader = new Leader(2, self);
        return switch (request) {
            case Request.Inventory _ ->
                new Reply.Inventory(
                        new Reply.Whereabouts(ClusterGeneration.FIRST, 0),
                        new DiskContents(List.of(), Set.of(), List.of()),
                        1);
            case Request.Allowance _ -> new Reply.Allowance(ALLOWANCE.toMillis());
            case Request.WhoLeads _ -> new Reply.Redirect(isElected() ? leader : null);
            case Request.Status _ ->
                new Reply.Status(new ClusterStatus(
                        ClusterGeneration.FIRST,
                        leader,
                        List.of(),
                        List.of(self),
                        List.of(),
                        true,
                        CopyStatus.SOUND,
                        List.of(),
                        RunSerials.NONE,
                        0,
                        List.of(),
                        List.of(),
                        Tombstones.NONE,
                        0,
                        false,
                        0,
                        0,
                        LeaderHistory.EMPTY,
                        0,
                        List.of(),
                        Set.of()));
            default -> new Reply.Done();
        };
    }

    private boolean isElected() {
        firstAskedNs.compareAndSet(0, System.nanoTime());
        return System.nanoTime() - firstAskedNs.get() > ELECTION.toNanos();
    }
}
