package idem.engine.channels;

import idem.engine.blocks.Blocks;
import idem.engine.futures.Cell;
import idem.engine.futures.CellWriter;
import idem.engine.futures.FutureName;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.snapshot.Sealed;
import idem.engine.wire.ByteSink;
import idem.engine.wire.ByteSource;
import idem.engine.wire.Deflation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one object has sent far past its credit, from a place where it can't be suspended. The words are kept here in
 * compressed pages, and not in the outbox, the log and the receiver's queue. Afterwards the object sends page after page, is held
 * back between them as any sender is, and runs none of its own code until the last has left.
 *
 * <p>A page has all that the object wrote to its full outboxes in one stretch of time. So no receiver is kept waiting for
 * words while another, which waits for that one, is offered much later ones.
 *
 * <pre>
 * page = deflated: for each outbox, block* | 0
 * block = count of words, count of futures, the words as EntryCodec packs them
 * </pre>
 */
public final class Spool {
    private static final int PAGE_WORDS = 32 << 10;

    /** Each outbox costs a page a few bytes that are not compressed. */
    private static final int LEAST_WORDS_PER_OUTBOX = 256;

    private static final int SAMPLE_BYTES = 16 << 10;

    private final SendTable sends;
    private final long sender;
    private final ArrayDeque<Page> pages = new ArrayDeque<>(1);

    /** The outboxes whose new words go to pages. Once it is sealed, those that were written to last. */
    private List<Outbox> outboxes = new ArrayList<>(0);

    /** Those written past their credit since the last page. */
    private long newWords;

    /** The start of the first page. Arguments that every request repeats then cost no page their full size. */
    private byte[] sample = {};

    private boolean sealed;

    private record Page(List<Outbox> outboxes, List<Cell> mentioned, Sealed words) {}

    public Spool(SendTable sends, long sender) {
        this.sends = sends;
        this.sender = sender;
    }

    /** Hears that an outbox which is full has gained so many words, and is about to begin another entry. */
    void overrun(Outbox outbox, long words) {
        if (sealed) {
            throw new IllegalStateException("a request would overtake those that were spooled");
        }
        newWords += words;
        if (outboxes.isEmpty()) {
            if (newWords < Math.max(PAGE_WORDS, sends.unspooledWords())) {
                return;
            }
            newWords = 0;
        }
        if (outbox.divert()) {
            outboxes.add(outbox);
        } else if (newWords >= Math.max(PAGE_WORDS, (long) LEAST_WORDS_PER_OUTBOX * outboxes.size())) {
            cutPage();
        }
    }

    /** Hears that the object's code has stopped running, and says whether anything is left to send. */
    public boolean seal() {
        if (!sealed) {
            sealed = true;
            cutPage();
            outboxes.forEach(Outbox::endDiversion);
        }
        return !pages.isEmpty();
    }

    /** Returns an outbox that must get credit before the object sends or runs on, if there is one. */
    public @Nullable Outbox fullOutbox() {
        while (!outboxes.isEmpty() && !outboxes.getLast().isFull()) {
            outboxes.removeLast();
        }
        return outboxes.isEmpty() ? null : outboxes.getLast();
    }

    /** Puts the next page's words back into their outboxes, and says whether there was one. */
    public boolean sendPage() {
        Page page = pages.pollFirst();
        if (page == null) {
            return false;
        }
        sends.spooledBytes -= page.words.bytes().length;
        var in = new ByteSource(Deflation.inflate(page.words.bytes(), sample));
        var mentioned = page.mentioned.iterator();
        page.outboxes.forEach(outbox -> unpack(in, mentioned, outbox));
        outboxes = new ArrayList<>(page.outboxes);
        return true;
    }

    /** Writes one that is sealed, or the lack of one. */
    public static void write(@Nullable Spool spool, CellWriter held, ImageWriter out) {
        out.writeInt(spool == null ? 0 : spool.pages.size());
        if (spool != null && !spool.pages.isEmpty()) {
            out.writeBytes(spool.sample);
            spool.pages.forEach(page -> write(page, held, out));
        }
    }

    public static @Nullable Spool read(SendTable sends, long sender, ImageReader in) {
        int count = in.readInt();
        if (count == 0) {
            return null;
        }
        var spool = new Spool(sends, sender);
        spool.sealed = true;
        spool.sample = in.readBytes();
        for (int left = count; left > 0; left--) {
            spool.readPage(in);
        }
        return spool;
    }

    private void cutPage() {
        newWords = 0;
        List<Outbox> written = outboxes.stream().filter(Outbox::hasWordsToSpool).toList();
        if (!written.isEmpty()) {
            var out = new ByteSink();
            List<Cell> mentioned = new ArrayList<>(0);
            written.forEach(outbox -> pack(outbox.takeDiverted(), out, mentioned));
            byte[] bytes = out.toArray();
            if (pages.isEmpty()) {
                sample = Arrays.copyOf(bytes, Math.min(bytes.length, SAMPLE_BYTES));
            }
            add(new Page(written, mentioned, new Sealed(Deflation.deflate(bytes, sample))));
            sends.surge().addSent(pages.getLast().words.bytes().length);
        }
    }

    /** Moves a chain of blocks to a page, and the futures in them to its list. */
    private void pack(long firstBlock, ByteSink page, List<Cell> futures) {
        Blocks blocks = sends.blocks;
        for (long block = firstBlock, next; block != 0; block = next) {
            page.putUnsigned(blocks.used(block));
            page.putUnsigned(blocks.mentionCount(block));
            EntryCodec.pack(blocks.array(block), Blocks.first(block), Blocks.first(block) + blocks.used(block), page);
            for (int i = 0; i < blocks.mentionCount(block); i++) {
                futures.add(blocks.mentioned(block, i));
            }
            next = blocks.next(block);
            blocks.free(block);
        }
        page.putUnsigned(0);
    }

    /** Gives an outbox what {@link #pack} took. */
    private void unpack(ByteSource page, Iterator<Cell> futures, Outbox outbox) {
        Blocks blocks = sends.blocks;
        for (int words; (words = Math.toIntExact(page.unsigned())) > 0; ) {
            long block = blocks.allocate(words);
            blocks.setUsed(block, words);
            for (long left = page.unsigned(); left > 0; left--) {
                blocks.mention(block, futures.next());
            }
            EntryCodec.unpack(page, blocks.array(block), Blocks.first(block), Blocks.first(block) + words);
            outbox.unspool(block);
        }
    }

    private void add(Page page) {
        pages.addLast(page);
        sends.spooledBytes += page.words.bytes().length;
    }

    private static void write(Page page, CellWriter held, ImageWriter out) {
        out.writeInt(page.outboxes.size());
        for (Outbox outbox : page.outboxes) {
            outbox.markReferenced();
            out.writeLong(outbox.receiver());
        }
        out.writeInt(page.mentioned.size());
        for (Cell cell : page.mentioned) {
            held.add(cell);
            out.writeLong(cell.caller());
            out.writeLong(cell.number());
        }
        out.writeSealed(page.words);
    }

    private void readPage(ImageReader in) {
        List<Outbox> written = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            written.add(sends.outbox(Channel.requests(sender, in.readLong())));
        }
        List<Cell> mentioned = new ArrayList<>(0);
        for (int left = in.readInt(); left > 0; left--) {
            mentioned.add(sends.futures().named(new FutureName(in.readLong(), in.readLong())));
        }
        add(new Page(written, mentioned, in.readSealed()));
    }
}
