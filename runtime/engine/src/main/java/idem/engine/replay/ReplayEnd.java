package idem.engine.replay;

/** Ends a replay under the program's frames. It is an error, so that no handler there sees it. */
@SuppressWarnings("serial") // Nothing is serialized.
final class ReplayEnd extends Error {
    final Finding finding;

    ReplayEnd(Finding finding) {
        super(finding.how(), null, false, false);
        this.finding = finding;
    }
}
