package idem.cluster.client;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Role;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Revokes again what was revoked with this folder, if the cluster has forgotten it in a restore or a recovery. It is thread-safe. */
final class RevocationRepeater {
    private final ClusterConfig config;
    private final Calls calls;
    private volatile long informedNonce;

    RevocationRepeater(ClusterConfig config, Calls calls) {
        this.config = config;
        this.calls = calls;
    }

    /** Does nothing once the leadership with this draw has been seen to know them all. A try that fails is left to the next call. */
    void inform(Address leader, long nonce) {
        Set<String> known = calls.revokedHere();
        if (nonce == informedNonce || known.isEmpty() || !mayRevoke()) {
            return;
        }
        calls.send(leader, new Request.ListRevoked(), Timeouts.ANSWER)
                .thenApply(reply -> ((Reply.Revoked) reply).serials())
                .thenCompose(listed -> {
                    if (listed.containsAll(known)) {
                        informedNonce = nonce;
                    }
                    return CompletableFuture.allOf(known.stream()
                            .filter(serial -> !listed.contains(serial))
                            .map(serial -> calls.send(leader, new Request.Revoke(serial), Timeouts.SLOW_ANSWER))
                            .toArray(CompletableFuture<?>[]::new));
                })
                .exceptionally(_ -> null)
                .join();
    }

    private boolean mayRevoke() {
        try {
            return config.principal().role().includes(Role.OPERATOR);
        } catch (IOException beingReplaced) {
            return false;
        }
    }
}
