package idem.verifier.refusal;

import java.util.List;
import java.util.stream.Collectors;

/** A program failed the determinism check. Nothing has been run but, at most, its wiring. */
public final class RefusedException extends RuntimeException {
    private final List<Refusal> refusals;

    public RefusedException(List<Refusal> refusals) {
        super(refusals.stream().map(Refusal::describe).collect(Collectors.joining("\n\n")));
        this.refusals = List.copyOf(refusals);
    }

    /** Returns every reason that was found, in an order that is the same at each check. */
    public List<Refusal> refusals() {
        return refusals;
    }
}
