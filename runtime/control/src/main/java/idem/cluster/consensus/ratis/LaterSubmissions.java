package idem.cluster.consensus.ratis;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunStarts;
import java.util.stream.Stream;

/**
 * The runs that a log accepted after a damaged part of it. Only a log says how to start those. Its other entries there are of no
 * use, since they name runs by numbers that the lost part may have given out. The disks' indexes say what became of each run.
 */
final class LaterSubmissions {
    private Ledger accepted = Ledger.EMPTY;

    /** How many of those runs came before an entry that may have deleted them. */
    private int perhapsDeleted;

    void apply(Entry entry, Ledger beforeTheDamage) {
        switch (entry) {
            case Entry.Submit submit
            when beforeTheDamage.runFor(submit.identity(), submit.origin()).isEmpty() ->
                // A serial would have a number in it, so the run gets none.
                accepted = accepted.apply(new Entry.Submit(submit.identity(), submit.origin(), submit.state()));
            case Entry.Delete _, Entry.Age _, Entry.AddTombstones _ ->
                perhapsDeleted = accepted.runs().size();
            default -> {}
        }
    }

    RunStarts starts() {
        return RunStarts.in(accepted);
    }

    /** Lists them without numbers, since an index may not have heard of the latest. */
    Stream<RunListing> runs() {
        return accepted.runs().stream().skip(perhapsDeleted).map(OfflineVoterReader::unlessUncommitted);
    }
}
