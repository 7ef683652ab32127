package idem.cluster.ledger;

import idem.cluster.transport.Sha256;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.UUID;

/**
 * What a run's identity is the hash of, so that no client can choose one. Nor can it use its own again, since the ledger knows the latest
 * deleted identities, and refuses a seed from before those.
 *
 * @param drawnAt what the client had heard of the cluster when it drew the secret
 */
public record IdentitySeed(String secret, SubmitStamp drawnAt) {
    /** Has the form of a random UUID. */
    public UUID identity() {
        String hash = Sha256.of(
                (drawnAt.lastRun() + " " + drawnAt.deletedRuns() + " " + secret).getBytes(StandardCharsets.UTF_8));
        long high = HexFormat.fromHexDigitsToLong(hash, 0, 16);
        long low = HexFormat.fromHexDigitsToLong(hash, 16, 32);
        return new UUID((high & ~0xF000L) | 0x4000L, (low >>> 2) | Long.MIN_VALUE);
    }

    /** Says whether no deleted run can have had the identity. A seed that is dated ahead could pass twice, and so never does. */
    public boolean isFreshIn(Ledger ledger) {
        Deletions deletions = ledger.deletions();
        return drawnAt.lastRun() <= ledger.lastRun()
                && drawnAt.deletedRuns() >= 0
                && drawnAt.deletedRuns() <= deletions.tombstones().numbers().count()
                && !deletions.mayInclude(identity().toString(), drawnAt);
    }
}
