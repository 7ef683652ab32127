package idem.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.DiskReconciliation;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.protocol.Leader;
import idem.cluster.time.VirtualLoop;
import idem.cluster.transport.Address;
import idem.cluster.transport.Counters;
import idem.cluster.transport.Links;
import idem.cluster.transport.Peer;
import idem.cluster.transport.Transport;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One judge, whose subject is never heard again. */
class FailureDetectorTest implements Health.Listener {
    private static final NodeRecord JUDGE = node(0);
    private static final NodeRecord SUBJECT = node(1);

    private final VirtualLoop loop = new VirtualLoop();

    /** A subject that probes first is not probed until it has been quiet for 300 ms, so it may well be quiet until the next tick. */
    @ParameterizedTest
    @CsvSource({"50, true", "250, true", "350, true", "450, false"})
    void aResetExcusesASubjectThatHadBeenQuietForNoLongerThanAWellOneMayBe(long quietMs, boolean excused) {
        var duties = new ProbeAssignment(JUDGE, List.of(SUBJECT), new Leader(1, node(2).address()), List.of(), false);
        var detector = new FailureDetector(new Transport(silentLinks()), duties, () -> 0, this);
        detector.probedBy(SUBJECT.address());
        loop.pass(quietMs);

        detector.connectionBroke(SUBJECT.address());

        loop.pass(1_600);
        assertThat(detector.missesAnyone()).isEqualTo(!excused);
        loop.pass(1_200);
        assertThat(detector.missesAnyone()).isTrue();
    }

    @Override
    public void leaderFailed(Address leader) {}

    @Override
    public void unheeded() {}

    private Links silentLinks() {
        var counters = new Counters();
        return (Links) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Links.class}, (_, method, _) -> switch (method.getName()) {
                    case "self" -> new Peer(JUDGE.address(), 0);
                    case "loop" -> loop;
                    case "counters" -> counters;
                    case "send" -> true;
                    case "bytesFrom", "bytesFromNodes" -> 0L;
                    default -> null;
                });
    }

    private static NodeRecord node(int number) {
        var who = new NodeIdentity(number, "folder" + number, new Address("host" + number, 7000), "host" + number, 1);
        return new NodeRecord(number, number, number, who, NodeState.LIVE, false, 0, DiskReconciliation.OPEN, number);
    }
}
