package idem.engine.channels;

import idem.engine.futures.Cell;
import idem.engine.futures.CellWriter;
import idem.engine.futures.FutureName;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.wire.ByteSink;
import idem.engine.wire.WordBuffer;
import java.util.List;

/** A shard's inboxes in its checkpoint. */
public final class ChannelTableImage {
    private ChannelTableImage() {}

    public static void write(ChannelTable channelTable, CellWriter held, ImageWriter out) {
        channelTable.heldBatches.releaseAll();
        out.writeLong(channelTable.forgottenImbalance);
        out.writeInt(channelTable.inboxes.size());
        var queue = new WordBuffer();
        var packed = new ByteSink();
        for (Inbox inbox : channelTable.inboxes.list()) {
            inbox.requireNoneLost();
            write(inbox.channel, out);
            out.writeLong(inbox.received);
            out.writeLong(inbox.received - inbox.consumed);
            out.writeLong(inbox.hash);
            out.writeLong(inbox.creditAt);
            out.writeLong(inbox.lastKey);
            out.writeBoolean(inbox.closed);
            SavedQueue.write(inbox, queue, packed, out);
            if (inbox.channel.isSorted()) {
                inbox.writeRows(out);
            }
            List<Cell> attached = inbox.attached();
            out.writeInt(attached.size());
            for (Cell cell : attached) {
                held.add(cell);
                out.writeLong(cell.caller());
                out.writeLong(cell.number());
            }
        }
    }

    /** Reads into an empty table. */
    public static void read(ChannelTable channelTable, ImageReader in) {
        channelTable.forgottenImbalance = in.readLong();
        for (int left = in.readInt(); left > 0; left--) {
            Inbox inbox = channelTable.inbox(readChannel(in));
            inbox.received = in.readLong();
            inbox.consumed = inbox.received - in.readLong();
            channelTable.receivedWords += inbox.channel.isSorted() ? 0 : inbox.received;
            inbox.hash = in.readLong();
            inbox.creditAt = in.readLong();
            inbox.lastKey = in.readLong();
            inbox.closed = in.readBoolean();
            SavedQueue.read(inbox, in);
            inbox.recount();
            if (inbox.channel.isSorted()) {
                inbox.readRows(in);
            }
            for (int cells = in.readInt(); cells > 0; cells--) {
                inbox.attach(channelTable.futures().named(new FutureName(in.readLong(), in.readLong())));
            }
        }
    }

    private static void write(Channel channel, ImageWriter out) {
        out.writeLong(channel.sender());
        out.writeLong(channel.receiver());
        out.writeBoolean(channel.replies());
    }

    private static Channel readChannel(ImageReader in) {
        return new Channel(in.readLong(), in.readLong(), in.readBoolean());
    }
}
