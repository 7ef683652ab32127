package idem.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.NodeIdentity;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.ThreadLoop;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A node asks five real ends, which all name the first as the leader, and answer an application as the test says. */
class JoinerTest {
    private static final Reply ADMISSION = new Reply.Done();

    private final List<AutoCloseable> opened = new ArrayList<>();
    private final Set<Address> called = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Reply> accepted = new CompletableFuture<>();

    @Test
    void anAnswerCountsThoughTheNodeHasAskedAgainSince() throws IOException {
        var first = new AtomicReference<CompletableFuture<Reply>>();
        seek(6, _ -> {
            var answer = new CompletableFuture<Reply>();
            CompletableFuture<Reply> earlier = first.compareAndExchange(null, answer);
            if (earlier != null) {
                earlier.complete(ADMISSION);
            }
            return answer;
        });

        assertThat(accepted).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(ADMISSION);
    }

    @Test
    void oneOfACrowdCallsOnlyOneVoter() throws IOException {
        seek(100, _ -> CompletableFuture.completedFuture(ADMISSION));

        assertThat(accepted).succeedsWithin(Duration.ofMinutes(1));
        assertThat(called).hasSize(1);
    }

    @Test
    void oneOfACrowdSaysThatItIsReadyThoughNeitherItsContactNorTheLeaderHears() throws IOException {
        Set<Address> deaf = ConcurrentHashMap.newKeySet();
        var anotherIsAsked = new CompletableFuture<Void>();
        Seeker seeker = seek(100, _ -> {
            if (!accepted.isDone()) {
                return CompletableFuture.completedFuture(ADMISSION);
            }
            if (!deaf.containsAll(called)) {
                anotherIsAsked.complete(null);
            }
            return CompletableFuture.completedFuture(new Reply.Redirect(null));
        });
        assertThat(accepted).succeedsWithin(Duration.ofMinutes(1));
        deaf.addAll(called);
        deaf.add(seeker.leader.address());

        seeker.loop.execute(() -> seeker.joiner.tellReady(seeker.leader, new Request.Ready(seeker.who)));

        assertThat(anotherIsAsked).succeedsWithin(Duration.ofMinutes(2));
    }

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable part : opened.reversed()) {
            part.close();
        }
    }

    private record Seeker(NodeIdentity who, Joiner joiner, ThreadLoop loop, Leader leader) {}

    private Seeker seek(int nodes, Function<Request, CompletableFuture<Reply>> onApplication) throws IOException {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(nodes));
        var leader = new Leader(1, config.founders().getFirst());
        for (Address voter : config.founders().subList(0, 5)) {
            new Calls(listen(config, voter)).serve(request -> {
                called.add(voter);
                return request instanceof Request.WhoLeads
                        ? CompletableFuture.completedFuture(new Reply.Redirect(leader))
                        : onApplication.apply(request);
            });
        }

        Address self = config.founders().getLast();
        var calls = new Calls(listen(config, self));
        ThreadLoop loop = ThreadLoop.named("membership");
        opened.add(loop);
        var search = new LeaderSearch(config, calls, new Directory(_ -> new CompletableFuture<>()), loop);
        var applicant = new Applicant(self, nodes);
        var joiner =
                new Joiner(calls, search, loop, applicant, (to, join) -> calls.send(to, join, Joiner.LONGEST_WAIT));
        loop.execute(joiner::seek);
        return new Seeker(applicant.application().who(), joiner, loop, leader);
    }

    private Transport listen(ClusterConfig config, Address address) throws IOException {
        Transport transport = Transport.listen(config, address, 1, false);
        opened.add(transport);
        return transport;
    }

    private final class Applicant implements Joiner.Candidate {
        private final Address self;
        private final int crowd;

        Applicant(Address self, int crowd) {
            this.self = self;
            this.crowd = crowd;
        }

        @Override
        public Request.WhoLeads question() {
            return new Request.WhoLeads();
        }

        @Override
        public Request.Join application() {
            return new Request.Join(new NodeIdentity(1, "folder", self, "machine", 1), 0, CommitWatermark.NONE);
        }

        @Override
        public boolean accepts(Reply reply) {
            return accepted.complete(reply);
        }

        @Override
        public int crowd() {
            return crowd;
        }
    }
}
