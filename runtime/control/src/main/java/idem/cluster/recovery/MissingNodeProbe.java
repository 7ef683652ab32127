package idem.cluster.recovery;

import idem.cluster.consensus.CachedHardState;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps calling the nodes that a recovery did not find. Voters that have only just stopped could still go on with the old group,
 * so no new one is begun until each is back, or has been away for longer than its {@link CachedHardState}.
 */
final class MissingNodeProbe {
    private static final Duration GAP = Duration.ofMillis(500);
    private static final Duration LAPSE = CachedHardState.LENGTH.plusSeconds(1);

    /** A node that has not answered for this long has gone again. */
    private static final Duration PRESENT = Duration.ofSeconds(2);

    private final List<Address> nodes;
    private final Calls calls;
    private final Loop loop;
    private final long startNs;
    private final Map<Address, Long> heardNs = new ConcurrentHashMap<>();
    private volatile boolean stopped;

    MissingNodeProbe(List<Address> nodes, Calls calls, Loop loop) {
        this.nodes = nodes;
        this.calls = calls;
        this.loop = loop;
        startNs = loop.nanoTime();
        nodes.forEach(this::call);
    }

    /** Returns those that are back. It waits even if nobody is missing, since old disks may not name the latest voters. */
    List<Address> awaitLapse() throws InterruptedException {
        while (true) {
            long nowNs = loop.nanoTime();
            List<Address> back = nodes.stream()
                    .filter(node -> wasHeard(node, PRESENT, nowNs))
                    .toList();
            if (nowNs - startNs > LAPSE.toNanos()
                    && nodes.stream().allMatch(node -> back.contains(node) || !wasHeard(node, LAPSE, nowNs))) {
                stop();
                return back;
            }
            Thread.sleep(Timeouts.RETRY);
        }
    }

    boolean isBack(Address node) {
        return wasHeard(node, PRESENT, loop.nanoTime());
    }

    void stop() {
        stopped = true;
    }

    private boolean wasHeard(Address node, Duration within, long nowNs) {
        Long atNs = heardNs.get(node);
        return atNs != null && nowNs - atNs <= within.toNanos();
    }

    private void call(Address node) {
        if (!stopped) {
            var _ = calls.send(node, new Request.Identify(), Timeouts.SLOW_ANSWER)
                    .whenComplete((reply, _) -> {
                        if (reply instanceof Reply.Identified) {
                            heardNs.put(node, loop.nanoTime());
                        }
                        loop.after(GAP, () -> call(node));
                    });
        }
    }
}
