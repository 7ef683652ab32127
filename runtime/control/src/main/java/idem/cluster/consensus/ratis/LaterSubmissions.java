package idem.cluster.consensus.ratis;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.RunStarts;

/**
 * The runs that a log accepted after a damaged part of it. Only a log says how to start those. Its other entries there are of no
 * use, since they name runs by numbers that the lost part may have given out. Only the disks' indexes list these runs, since no tombstone could match a listing from here.
 */
final class LaterSubmissions {
    private Ledger accepted = Ledger.EMPTY;

    void apply(Entry entry, Ledger beforeTheDamage) {
        if (entry instanceof Entry.Submit submit
                && beforeTheDamage.runFor(submit.identity(), submit.origin()).isEmpty()) {
            // A serial would have a number in it, so the run gets none.
            accepted = accepted.apply(new Entry.Submit(submit.identity(), submit.origin(), submit.state()));
        }
    }

    RunStarts starts() {
        return RunStarts.in(accepted);
    }
}
