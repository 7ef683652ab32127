package idem.api.data;

import idem.api.spi.Fingerprints;
import idem.api.spi.Parts;
import java.util.ArrayList;
import java.util.List;

/** Parts of totals that are copies of something shared. A reducer may change one, which is its total's own from then on. */
final class SharedCopies {
    private final List<Object> parts;
    private final long[] fingerprints;

    /** Takes those parts, and all the parts in them. */
    SharedCopies(List<Object> outermost) {
        parts = Parts.changeableIn(outermost);
        fingerprints = new long[parts.size()];
        for (int at = 0; at < fingerprints.length; at++) {
            fingerprints[at] = Fingerprints.of(parts.get(at));
        }
    }

    List<Object> unchanged() {
        List<Object> same = new ArrayList<>();
        for (int at = 0; at < fingerprints.length; at++) {
            if (Fingerprints.of(parts.get(at)) == fingerprints[at]) {
                same.add(parts.get(at));
            }
        }
        return same;
    }
}
