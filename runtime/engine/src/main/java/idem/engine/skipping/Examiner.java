package idem.engine.skipping;

import idem.engine.channels.Inbox;
import idem.engine.channels.Merge;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of an object in a {@link Probe}, and compares what the probed senders send it with its tape. A sender's marks may go
 * further than they did, since the object had served everything.
 */
public final class Examiner {
    /** The object that it stands for. Its {@code slot} is what an inbox wakes. */
    public record Receiver(
            String name,
            int slot,
            Inbox[] inboxes,
            @Nullable Merge merge) {}

    private final Receiver receiver;
    private final Skips skips;
    private final Skips.Cue cue;
    private final TapeDeck deck;
    private final TapeReader tape;
    private final int[] senders;

    /** By the place among the senders. */
    private final BitSet probed = new BitSet();

    private long compared;

    public Examiner(Receiver receiver, Skips skips, Skips.Cue cue, TapeDeck deck, TapeReader tape) {
        this.receiver = receiver;
        this.skips = skips;
        this.cue = cue;
        this.deck = deck;
        this.tape = tape;
        senders = Arrays.stream(receiver.inboxes)
                .mapToInt(inbox -> (int) inbox.sender())
                .toArray();
        cue.ends().forEach(end -> probed.set(Arrays.binarySearch(senders, end.sender())));
        for (int rank = probed.nextClearBit(0); rank < senders.length; rank = probed.nextClearBit(rank + 1)) {
            receiver.inboxes[rank].discard();
        }
    }

    /** Gets on by one entry of the tape, and says whether it could. If not, the object is woken once it can. */
    public boolean step() {
        if (compared == cue.requests()) {
            if (probed.stream().anyMatch(this::hasRequest)) {
                giveUp();
            }
            return false;
        } else if (!tape.hasEntry()) {
            return false;
        }
        int rank = Arrays.binarySearch(senders, skips.idNow(tape.sender()));
        if (rank >= 0 && probed.get(rank)) {
            if (!hasRequest(rank)) {
                return false;
            }
            if (!receiver.inboxes[rank].takeIf(tape.method(), tape::has)) {
                giveUp();
            }
            compared++;
        }
        tape.advance();
        return true;
    }

    /** Says whether it has been sent all that it was in the base, and no other request. */
    public boolean isSatisfied() {
        return compared == cue.requests() && cue.ends().stream().allMatch(this::hasReached);
    }

    public void write(ImageWriter out) {
        out.writeLong(tape.position());
        out.writeLong(compared);
    }

    public void read(ImageReader in) {
        tape.seek(in.readLong());
        compared = in.readLong();
    }

    private boolean hasReached(Skips.ChannelEnd end) {
        Merge merge = receiver.merge;
        if (merge == null) {
            return true;
        }
        int rank = Arrays.binarySearch(senders, end.sender());
        long key = merge.nextKeyOf(rank);
        return receiver.inboxes[rank].isClosed() || (!end.isClosed() && key >= end.key());
    }

    /** Takes any marks out of the way. */
    private boolean hasRequest(int rank) {
        Inbox inbox = receiver.inboxes[rank];
        if (receiver.merge != null) {
            var _ = receiver.merge.nextKeyOf(rank);
        }
        if (inbox.isEmpty()) {
            inbox.whenWritten(receiver.slot);
        }
        return !inbox.isEmpty();
    }

    private void giveUp() {
        deck.giveUp(receiver.name + " is sent other requests than in the base");
    }
}
