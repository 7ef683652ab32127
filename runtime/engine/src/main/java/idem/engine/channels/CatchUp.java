package idem.engine.channels;

import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a shard has had from senders' earlier incarnations, and has yet to see their replays agree with.
 *
 * <p>A channel is in doubt until its sender's words reach the end of what is here, which compares the hashes. A sender that
 * starts from that very point may never send again, so it is sent a {@link Mark}, which it answers if it is level. A future's
 * value is compared at its home, so here it is in doubt only until the home has compared its hash, and has signed for that.
 */
public final class CatchUp {
    private final BatchAssembler assembler;
    private final BitSet unsignedHomes = new BitSet();

    /** For each shard that has asked this one to sign for its sightings, the latest epoch in which it did. */
    private final Map<Integer, Integer> owedReceipts = new TreeMap<>();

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

    public boolean owesReceipts() {
        return !owedReceipts.isEmpty();
    }

    /** Signs for all the sightings that have come. They must have been compared, since their witnesses then agree for good. */
    public void sign() {
        owedReceipts.forEach(assembler::receipt);
        owedReceipts.clear();
    }

    void oweReceipt(int witness, int ofEpoch) {
        owedReceipts.merge(witness, ofEpoch, Math::max);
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
