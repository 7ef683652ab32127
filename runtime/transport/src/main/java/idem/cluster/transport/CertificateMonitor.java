package idem.cluster.transport;

import idem.cluster.time.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;

/** Carries revocations, expiries and replaced files over to the connections that are open, so that no frame needs a check. */
final class CertificateMonitor implements AutoCloseable {
    private static final Duration GAP = Duration.ofSeconds(5);

    private final Authenticator authenticator;
    private final Revocations revocations;
    private final Set<Connection> open;
    private final Loop loop;
    private final DistinctLog log = new DistinctLog();

    CertificateMonitor(Authenticator authenticator, Set<Connection> open, Loop loop) {
        this.authenticator = authenticator;
        this.revocations = authenticator.revocations();
        this.open = open;
        this.loop = loop;
    }

    void start() {
        if (authenticator.hasTls()) {
            revocations.onGrowth(this::spreadRevocations);
            loop.every(() -> GAP, () -> open.forEach(Connection::review));
            loop.after(GAP, this::tendFiles);
        }
    }

    /** A command may end a moment after it has heard of a revocation. */
    @Override
    public void close() {
        save();
        revocations.releaseFolders();
    }

    private void spreadRevocations() {
        open.forEach(Connection::review);
        var _ = loop.offload(() -> {
            save();
            return true;
        });
    }

    private void tendFiles() {
        var _ = loop.offload(() -> {
                    save();
                    return authenticator.reload();
                })
                .whenComplete((newAuthority, _) -> {
                    loop.after(GAP, this::tendFiles);
                    if (Boolean.TRUE.equals(newAuthority)) {
                        open.forEach(connection -> connection.reset("the cluster's key has been replaced"));
                    }
                });
    }

    private void save() {
        try {
            revocations.save();
        } catch (IOException e) {
            log.report("the list of revoked certificates can't be written: " + e);
        }
    }
}
