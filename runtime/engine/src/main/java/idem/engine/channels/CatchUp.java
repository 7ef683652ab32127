package idem.engine.channels;

import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import java.util.BitSet;

/**
 * What a shard has had from senders' earlier incarnations, and has yet to see their replays agree with.
 *
 * <p>A channel is in doubt until its sender's words reach the end of what is here, which compares the hashes. A sender that
 * starts from that very point may never send again, so it is sent a {@link Mark}, which it answers if it is level. A future's
 * value is compared at its home, so here it is in doubt only until the home has signed for its hash.
 */
public final class CatchUp {
    private final BatchAssembler assembler;
    private final BitSet unsignedHomes = new BitSet();
    private int doubtedChannels;
    private int epoch;

    /** How far one end of a channel has got. */
    public record Mark(Channel channel, long position, long hash) {
        static Mark of(Outbox outbox) {
            return new Mark(outbox.channel(), outbox.position, outbox.hash);
        }

        static Mark read(WordCursor in) {
            return new Mark(Channel.read(in), in.getLong(), in.getLong());
        }

        void write(WordBuffer out) {
            channel.write(out);
            out.putLong(position).putLong(hash);
        }
    }

    CatchUp(BatchAssembler assembler) {
        this.assembler = assembler;
    }

    public boolean isDone() {
        return doubtedChannels == 0 && unsignedHomes.isEmpty();
    }

    /** Asks the {@code homes} that have just been sent sightings, in {@code ownersEpoch}, to sign for them. */
    public void awaitReceipts(BitSet homes, int ownersEpoch) {
        epoch = ownersEpoch;
        unsignedHomes.or(homes);
        unsignedHomes.stream().forEach(home -> assembler.askReceipt(home, epoch));
    }

    void hearReceipt(int home, int ofEpoch) {
        if (ofEpoch == epoch) {
            unsignedHomes.clear(home);
        }
    }

    void doubt(Inbox inbox, int senderShard) {
        doubtedChannels += inbox.doubted ? 0 : 1;
        inbox.doubted = true;
        assembler.mark(senderShard, new Mark(inbox.channel(), inbox.received, inbox.hash), inbox.age);
    }

    /** Takes the answer to a mark, which may be an old one. */
    void hearLevel(Inbox inbox, Mark mark) {
        if (mark.position == inbox.received) {
            inbox.requireHash(mark.hash);
            trust(inbox);
        }
    }

    void hearEnd(Inbox inbox, Mark end) {
        hearLevel(inbox, end);
        if (inbox.doubted) {
            throw DivergenceException.ofFewerMessages(inbox.channel());
        }
    }

    void trust(Inbox inbox) {
        if (inbox.doubted) {
            inbox.doubted = false;
            doubtedChannels--;
        }
    }
}
