package idem.examples.catloss;

import idem.api.Program;
import idem.api.Wiring;

/** The main job with a lane for each of a period's assessments, so that a processor's vectors sample several at once. */
public final class LanesCatLoss implements Program {
    @Override
    public void wire(Wiring wiring) {
        Settings settings = Settings.read(wiring.input());
        Lookahead lookahead = new Lookahead(settings.periods(), 24, 2, 3);
        CatLoss.wire(
                wiring,
                settings,
                lookahead,
                (sampler, claimant) -> new LaggingPolicy(sampler, claimant, lookahead, false));
    }
}
