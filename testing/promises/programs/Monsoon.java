package probe;

import idem.api.Program;
import idem.api.Wiring;
import java.util.Set;

/**
 * {@link Caravans} go round for long enough to be lined up. Then two neighbouring inns flood, as {@link Sluices} do, and a
 * heap of 512 MiB has room for only one of them. Dealing keeps them apart, but a recovery may put them together by chance.
 */
public final class Monsoon implements Program {
    private static final int LEAST_CALM_REPORTS = 20;

    @Override
    public void wire(Wiring wiring) {
        Terms terms = Terms.in(wiring);
        Caravans.wire(wiring, terms, Caravans.Size.USUAL, LEAST_CALM_REPORTS + terms.scale(), Set.of(1, 2));
    }
}
