package idem.examples.catloss;

import idem.api.Program;
import idem.api.Wiring;

/** The main job as one would write it first: it uses no tasks, so a fault that holds up the claims holds up everything. */
public final class EagerCatLoss implements Program {
    @Override
    public void wire(Wiring wiring) {
        Settings settings = Settings.read(wiring.input());
        CatLoss.wire(wiring, settings, Lookahead.none(settings), SampledPolicy::new);
    }
}
