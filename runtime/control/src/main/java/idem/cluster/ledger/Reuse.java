package idem.cluster.ledger;

import idem.verifier.stored.Tag;
import java.util.List;

/**
 * What a run does with remembered tasks. A client asks, and the ledger {@linkplain Bases#grant decides}.
 *
 * @param base the identity of the run that it was asked to reuse, or empty
 * @param sources the identities of the runs whose tasks it may take: the base, and those that the base could take from
 * @param whyNot why it reuses nothing though it was asked to, or empty
 */
public record Reuse(
        @Tag(1) boolean remembers,
        @Tag(2) String base,
        @Tag(3) long baseNumber,
        @Tag(4) List<String> sources,
        @Tag(5) String whyNot) {
    public static final Reuse NONE = asking(false, "");

    public static Reuse asking(boolean remembers, String base) {
        return new Reuse(remembers, base, 0, List.of(), "");
    }

    public Reuse declined(String why) {
        return new Reuse(remembers, base, baseNumber, List.of(), why);
    }

    public boolean isGranted() {
        return !sources.isEmpty();
    }
}
