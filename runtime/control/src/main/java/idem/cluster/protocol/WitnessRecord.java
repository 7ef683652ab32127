package idem.cluster.protocol;

import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.transport.Signed;
import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * What a leader signs for a witness, so that it outlasts a restore of every machine. See journal/signed-holds.md.
 *
 * @param revoked the serials of the revoked certificates
 */
public record WitnessRecord(
        @Tag(1) HoldsAndCancels holds, @Tag(2) Set<String> revoked) {
    public static final RecordCodec<WitnessRecord> CODEC = RecordCodec.of(WitnessRecord.class);

    /** Adds some up, whoever has signed them. */
    public static WitnessRecord sumOf(Collection<Signed> parts) {
        HoldsAndCancels holds = HoldsAndCancels.NONE;
        Set<String> revoked = new HashSet<>();
        for (Signed part : parts) {
            WitnessRecord one = CODEC.decode(part.content());
            holds = holds.plus(one.holds);
            revoked.addAll(one.revoked);
        }
        return new WitnessRecord(holds, revoked);
    }
}
