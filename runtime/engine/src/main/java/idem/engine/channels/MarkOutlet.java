package idem.engine.channels;

import idem.engine.calls.Stub;
import java.util.ArrayList;
import java.util.List;

/** The sending end of one of the {@link MarkChannels}, and the references whose marks take it. */
final class MarkOutlet {
    final Outbox outbox;
    private final List<Stub> stubs = new ArrayList<>(0);

    /** It only keeps the JIT from leaving {@link #prefetch} out. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    MarkOutlet(Outbox outbox) {
        this.outbox = outbox;
    }

    void add(Stub stub) {
        stubs.add(stub);
    }

    void mark(int receiver, long key) {
        if (!outbox.isInTurn && 2 * outbox.expectedWords() >= stubs.size()) {
            prefetch();
        }
        MarkChannels.putMark(outbox, receiver, key);
    }

    /** A turn that marks one is likely to mark them all. Each was last read a round ago, and the program's loop would wait for one miss after another. */
    private void prefetch() {
        int sum = 0;
        for (int i = 0; i < stubs.size(); i++) {
            sum += Stub.touch(stubs.get(i));
        }
        prefetchedSum = sum;
    }
}
