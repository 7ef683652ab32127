package probe;

import idem.api.Program;
import idem.api.Wiring;
import java.util.Set;

/**
 * A ring of {@link Caravans} with too many tokens to start on one node, and with more state than may gather in a heap of
 * 512 MiB. So it needs its links for as long as it runs.
 */
public final class Convoys implements Program {
    private static final Caravans.Size SIZE = new Caravans.Size(6, 400_000);

    @Override
    public void wire(Wiring wiring) {
        Terms terms = Terms.in(wiring);
        Caravans.wire(wiring, terms, SIZE, terms.scale(), Set.of());
    }
}
