package idem.engine.plan;

import idem.engine.reuse.Hashing;
import idem.engine.skipping.Fingerprinter;
import idem.engine.skipping.Shares;
import idem.engine.skipping.Taping;
import idem.verifier.program.CheckedProgram;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Adds to a {@link Submission} what lets it be compared with a base, and be one itself. Most of that is made while the program is being cut. */
public final class Fingerprinting {
    private Fingerprinting() {}

    /** Begins, and returns the last step. That changes nothing if there are too many objects. See {@link Taping#pooledBytes}. */
    public static UnaryOperator<Submission> begin(CheckedProgram program, long pooledBytes) {
        if (program.objects().size() > Fingerprinter.MOST_OBJECTS) {
            return UnaryOperator.identity();
        }
        var states = CompletableFuture.supplyAsync(() -> new Fingerprinter(program));
        var shares = CompletableFuture.supplyAsync(() -> Shares.of(program.objects()));
        return plain -> {
            Plan whole = Plan.decode(plain.plan());
            byte[] encoded = states.join().encodeWith(whole.input());
            var taping = new Taping(new Hashing().add(encoded).finish(), shares.join(), pooledBytes);
            return plain.fingerprinted(whole.with(taping).encode(), encoded);
        };
    }
}
