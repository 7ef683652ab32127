package idem.engine.run;

import idem.verifier.stored.Tag;
import java.util.List;

/**
 * Where a shard runs.
 *
 * @param incarnation the epoch in which it started there. Packets name it, which fences off every earlier copy.
 * @param since the latest incarnation that was not handed over, and so may have gone back on what earlier ones did
 */
public record Owner(
        @Tag(1) int node, @Tag(2) int incarnation, @Tag(3) int since) {
    public static final Owner NOBODY = new Owner(-1, 0);

    /** A record that was stored without {@code since} is of a shard that was not handed over. */
    public Owner {
        since = since == 0 ? incarnation : since;
    }

    /** Makes the owner of a shard that was not handed over. */
    public Owner(int node, int incarnation) {
        this(node, incarnation, incarnation);
    }

    /** Says whether the shard must start from its predecessor's last image, and from no other. */
    public boolean wasHandedOver() {
        return since < incarnation;
    }

    /** Returns the epoch of the latest change among these that was no handover. */
    public static int latestReplay(List<Owner> owners) {
        return owners.stream().mapToInt(Owner::since).max().orElse(0);
    }

    /** Returns the epoch of the latest change among these. */
    public static int latestIncarnation(List<Owner> owners) {
        return owners.stream().mapToInt(Owner::incarnation).max().orElse(0);
    }
}
