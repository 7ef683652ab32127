package idem.engine.channels;

import idem.engine.futures.Cell;
import idem.engine.futures.Pin;
import idem.engine.futures.Subscriptions;
import idem.engine.links.Header;
import idem.engine.links.Links;
import idem.engine.trace.Arrival;
import idem.engine.trace.Tracer;
import idem.engine.wire.MalformedException;
import idem.engine.wire.WordCursor;
import java.util.ArrayList;
import java.util.List;

/** Applies the batches that other shards' {@link Dispatch} made. */
public final class Arrivals {
    private final Post post;
    private final Dispatch dispatch;
    private final Subscriptions subscriptions;
    private final Links links;
    private final Tracer tracer;
    private final List<Cell> mentioned = new ArrayList<>();
    private long segments;
    /** The least of the batch being applied. */
    private long slackNs;

    public Arrivals(Post post, Dispatch dispatch, Subscriptions subscriptions, Links links, Tracer tracer) {
        this.post = post;
        this.dispatch = dispatch;
        this.subscriptions = subscriptions;
        this.links = links;
        this.tracer = tracer;
    }

    /** Counts the segments that held anything new. */
    public long segments() {
        return segments;
    }

    public void apply(int fromNode, byte[] batch, long arrivedNs, long nowNs) {
        slackNs = Long.MAX_VALUE;
        var in = new WordCursor(batch);
        int itemsEnd = in.seek(Header.WORDS).getInt();
        long lingerNs = links.lingerNsFrom(Header.fromShard(batch));
        tracer.takeIn(new Arrival(in.getBytes(), fromNode, Header.sentUs(batch), lingerNs, arrivedNs));
        int itemsStart = in.position();
        Cell[] cells = post.futures().absorb(in.seek(itemsEnd));
        in.seek(itemsStart);
        while (in.position() < itemsEnd) {
            switch (in.getInt()) {
                case Dispatch.SEGMENT -> segment(in, cells, nowNs);
                case Dispatch.CREDIT -> post.credited(Channel.read(in), in.getLong());
                case Dispatch.FORGET -> post.forgetInbox(Channel.read(in));
                case Dispatch.PIN -> pin(Header.fromShard(batch), in);
                default -> throw new MalformedException("a batch holds an unknown item");
            }
        }
        if (slackNs != Long.MAX_VALUE) {
            links.observeSlack(Header.fromShard(batch), slackNs);
        }
        tracer.tookIn();
    }

    private void segment(WordCursor in, Cell[] cells, long nowNs) {
        Inbox inbox = post.receiving(Channel.read(in));
        slackNs = Math.min(slackNs, inbox.slackNs(nowNs));
        long start = in.getLong();
        long startHash = in.getLong();
        long endHash = in.getLong();
        for (int left = in.getInt(); left > 0; left--) {
            mentioned.add(cells[in.getInt()]);
        }
        if (inbox.take(start, startHash, endHash, in, mentioned)) {
            segments++;
        }
        mentioned.clear();
    }

    private void pin(int fromShard, WordCursor in) {
        for (Cell overdue : subscriptions.take(Pin.read(in), links.nodeOf(fromShard), post.futures())) {
            dispatch.give(fromShard, overdue);
        }
    }
}
