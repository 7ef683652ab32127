package idem.testkit.simulation;

/** One machine's copy of the modelled log. */
final class Voter {
    final Machine machine;
    int term;
    Entry last;
    private final Entry first;
    private Entry backup;
    private boolean catchingUp;

    Voter(Machine machine, Entry first) {
        this.machine = machine;
        this.first = first;
        last = first;
        backup = first;
    }

    /** A voter whose disk has gone back in time may have confirmed entries that it no longer has. */
    boolean mayVote() {
        return !catchingUp;
    }

    void backUp() {
        backup = last;
    }

    void forget(boolean everything) {
        last = everything ? first : backup;
        catchingUp = true;
    }

    void catchUp(Entry leadersLast) {
        last = leadersLast;
        catchingUp = false;
    }
}
