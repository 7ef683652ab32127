package idem.cluster.overlay;

import idem.cluster.transport.Address;
import idem.cluster.transport.Envelope;
import idem.cluster.transport.Frame;
import idem.cluster.transport.Linger;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What has come from one peer, and the receipt that it is owed. Its pair's lock guards it. */
final class Receipts {
    /** Leaves time for a frame that is going that way anyhow to carry the receipt. */
    private static final long RECEIPT_AFTER_MS = 200;

    /** Nobody waits for a receipt, and the peer allows for that. */
    static final Frame FRAME = Frame.ofSignal(Frame.Kind.RECEIPT).lingering(Linger.LONGEST);

    private long life;
    private long received;
    private long gapAt;
    private long @Nullable [] lastStops;
    private @Nullable Address lastHop;
    private boolean owed;
    private long owedSinceMs;

    /** Takes note of a frame, and says whether it shows that others were lost or overtaken. */
    boolean note(Envelope envelope, Address hop, long nowMs) {
        boolean lost = false;
        if (envelope.life() != life) {
            lost = life != 0;
            life = envelope.life();
            received = Envelope.numberBeforeFirst(life);
            gapAt = Envelope.UNNUMBERED;
        }
        if (envelope.number() > received) {
            if (envelope.number() > received + 1) {
                gapAt = envelope.number();
                lost = true;
            }
            received = envelope.number();
            lastStops = envelope.stops();
            lastHop = hop;
            owedSinceMs = owed ? owedSinceMs : nowMs;
            owed = true;
        }
        return lost;
    }

    boolean owesReceipt() {
        return owed;
    }

    boolean isReceiptDue(long nowMs) {
        return owed && nowMs - owedSinceMs >= RECEIPT_AFTER_MS;
    }

    boolean cameThrough(Address hop) {
        return hop.equals(lastHop);
    }

    /** Returns the way by which the latest frame came, if any has. */
    Optional<Path> wayBack() {
        return lastStops == null || lastHop == null ? Optional.empty() : Optional.of(Path.back(lastStops, lastHop));
    }

    /** Makes the envelope for a frame to the peer. Every envelope is a receipt. */
    Envelope envelope(long ownLife, long number, Path path) {
        return new Envelope(ownLife, number, received, gapAt, path.stops());
    }

    void receiptSent() {
        owed = false;
    }
}
