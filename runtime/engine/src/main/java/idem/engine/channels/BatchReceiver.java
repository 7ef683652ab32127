package idem.engine.channels;

import idem.engine.futures.Cell;
import idem.engine.futures.ObservedValues;
import idem.engine.futures.Pin;
import idem.engine.futures.Subscriptions;
import idem.engine.links.Header;
import idem.engine.links.Links;
import idem.engine.ports.SharedBytes;
import idem.engine.trace.Arrival;
import idem.engine.trace.Tracer;
import idem.engine.wire.ByteSource;
import idem.engine.wire.MalformedException;
import idem.engine.wire.WordCursor;

/** Applies the batches that other shards' {@link BatchAssembler} made. */
public final class BatchReceiver {
    private static final Cell[] NO_CELLS = {};

    private final ChannelTable channelTable;
    private final BatchAssembler assembler;
    private final Subscriptions subscriptions;
    private final Links links;
    private final ReplayPacer pacer;
    private final Tracer tracer;
    private final SegmentReader reader;

    public BatchReceiver(
            ChannelTable channelTable,
            BatchAssembler assembler,
            Subscriptions subscriptions,
            Links links,
            ReplayPacer pacer,
            Tracer tracer) {
        this.channelTable = channelTable;
        this.assembler = assembler;
        this.subscriptions = subscriptions;
        this.links = links;
        this.pacer = pacer;
        this.tracer = tracer;
        reader = new SegmentReader(channelTable);
    }

    /** Counts the segments that held anything new. */
    public long segments() {
        return reader.segments;
    }

    /** Takes a batch as {@link BatchWriter} lays it out. Queues take their own share of whatever they will read later. */
    public void apply(int fromNode, byte[] header, SharedBytes batch, long arrivedNs, long nowNs) {
        int fromShard = Header.fromShard(header);
        var in = new ByteSource(batch.array()).seek(batch.start());
        int segmentsEnd = batch.start() + in.getInt();
        int segmentsStart = in.position();
        byte[] chain = in.seek(segmentsEnd).bytes();
        tracer.takeIn(new Arrival(chain, fromNode, Header.sentUs(header), links.lingerNsFrom(fromShard), arrivedNs));
        int futuresStart = batch.start() + Math.ceilDiv(in.position() - batch.start(), Integer.BYTES) * Integer.BYTES;
        int end = batch.start() + batch.length();
        int taint = Header.taint(header);
        Cell[] cells = futuresStart == end
                ? NO_CELLS
                : applyFuturesAndNotes(fromShard, taint, new WordCursor(batch.array(), futuresStart, end));
        reader.watcher = pacer.watcherOf(fromShard, nowNs);
        long segmentsBefore = reader.segments;
        long leastSlackNs = reader.read(in.seek(segmentsStart), segmentsEnd, batch, cells, nowNs);
        // Words that were dropped as repeats, credit, pins and comparisons change no object's history.
        if (reader.segments > segmentsBefore || cells.length > 0) {
            links.taint().raiseTo(taint);
        }
        if (leastSlackNs != Long.MAX_VALUE) {
            links.observeSlack(fromShard, leastSlackNs, nowNs);
        }
        tracer.tookIn();
    }

    /** Hears that a shard with that taint is about to take shortcuts here. */
    void expectShortcuts(int taint) {
        links.taint().raiseTo(taint);
    }

    /** Takes a channel's words by a shortcut, and says whether it could. */
    boolean take(
            Channel channel, long start, long startHash, long endHash, int positions, int[] words, int from, int to) {
        Inbox inbox = channelTable.existingInbox(channel);
        if (inbox == null || inbox.received != start || inbox.hash != startHash) {
            return false;
        }
        inbox.hash = endHash;
        inbox.age = Arrears.UNKNOWN_AGE;
        inbox.takeCopy(words, from, to, positions);
        reader.segments++;
        return true;
    }

    private Cell[] applyFuturesAndNotes(int fromShard, int taint, WordCursor in) {
        Cell[] cells = channelTable.futures().absorb(in);
        while (in.hasMore()) {
            switch (in.getInt()) {
                case BatchAssembler.CREDIT -> channelTable.sendingEnds().credit(Channel.read(in), in.getLong());
                case BatchAssembler.HALT -> {
                    links.taint().raiseTo(taint);
                    channelTable.sendingEnds().halted(Channel.read(in), in.getLong());
                }
                case BatchAssembler.FORGET -> {
                    links.taint().raiseTo(taint);
                    channelTable.hearEnd(CatchUp.Mark.read(in));
                }
                case BatchAssembler.PIN -> pin(fromShard, in);
                case BatchAssembler.SIGHTING -> channelTable.futures().hear(ObservedValues.Sighting.read(in));
                case BatchAssembler.MARK ->
                    channelTable
                            .sendingEnds()
                            .hear(CatchUp.Mark.read(in), in.getLong(), links.incarnationOf(fromShard));
                case BatchAssembler.LEVEL -> channelTable.hearLevel(CatchUp.Mark.read(in));
                case BatchAssembler.SIGN -> channelTable.catchUp().oweReceipt(fromShard, in.getInt());
                case BatchAssembler.RECEIPT -> channelTable.catchUp().hearReceipt(fromShard, in.getInt());
                default -> throw new MalformedException("a batch holds an unknown note");
            }
        }
        return cells;
    }

    private void pin(int fromShard, WordCursor in) {
        for (Cell overdue :
                subscriptions.take(Pin.read(in), fromShard, links.nodeOf(fromShard), channelTable.futures())) {
            assembler.give(fromShard, overdue);
        }
    }
}
