package idem.engine.channels;

import idem.engine.futures.Cell;
import idem.engine.futures.CellWriter;
import idem.engine.futures.FutureName;
import idem.engine.links.Links;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.wire.ByteSink;
import idem.engine.wire.WordBuffer;
import java.util.List;

/** A shard's channels in its checkpoint. Outboxes are flushed first, so only inboxes have words. */
public final class ChannelTableImage {
    private ChannelTableImage() {}

    public static void write(ChannelTable channelTable, CellWriter held, ImageWriter out) {
        channelTable.heldBatches.releaseAll();
        out.writeLong(channelTable.forgottenImbalance);
        out.writeInt(channelTable.overdrafts.size());
        channelTable.overdrafts.forEach((sender, overdraft) -> {
            out.writeLong(sender);
            overdraft.write(out);
        });
        out.writeInt(channelTable.outboxes.size());
        for (Outbox outbox : channelTable.outboxes.values()) {
            write(outbox.channel, out);
            out.writeLong(outbox.position);
            out.writeLong(outbox.hash);
            out.writeLong(outbox.credit);
            out.writeLong(outbox.lastKey);
            out.writeBoolean(outbox.closed);
        }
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

    /** Reads into an empty post, once {@code links} has the checkpoint's batches in flight. */
    public static void read(ChannelTable channelTable, Links links, ImageReader in) {
        channelTable.forgottenImbalance = in.readLong();
        for (int left = in.readInt(); left > 0; left--) {
            channelTable
                    .overdrafts
                    .computeIfAbsent(in.readLong(), _ -> new Overdraft())
                    .read(in);
        }
        for (int left = in.readInt(); left > 0; left--) {
            Outbox outbox = channelTable.outbox(readChannel(in));
            outbox.position = in.readLong();
            outbox.hash = in.readLong();
            outbox.credit = in.readLong();
            outbox.lastKey = in.readLong();
            outbox.closed = in.readBoolean();
            outbox.lastBatch = channelTable.isLocal(outbox) ? -1 : links.nextBatch(outbox.receiverShard) - 1;
            var _ = outbox.spareWords();
        }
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
