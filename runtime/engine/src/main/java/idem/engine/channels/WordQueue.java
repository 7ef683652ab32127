package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import idem.engine.blocks.BlockPool;
import idem.engine.calls.WordReader;
import idem.engine.ports.SharedBytes;
import idem.engine.wire.ByteSink;
import idem.engine.wire.WordBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Where an {@link Inbox} keeps its entries: the <em>front</em>, which is the array being read, and a list of pieces behind
 * that. So a queue grows without being copied, and a segment is unpacked only when the reader gets to it.
 */
abstract class WordQueue extends WordReader {
    /** A longer run repays a round of the merge by itself. */
    private static final int MOST_FUSED_WORDS = 2 << 10;

    /** Where the front ends. */
    int end;

    private @Nullable Piece first;
    private @Nullable Piece last;

    abstract BlockPool buffers();

    public final boolean isEmpty() {
        return at == end && first == null;
    }

    /** Sees to it that the first entry is in the front, and says whether there is one. No entry may be open. */
    final boolean load() {
        if (at == end && first != null) {
            words = first.array(buffers());
            at = 0;
            end = removeFirst().words;
        }
        return at < end;
    }

    /** Gives up a front that has all been read. */
    final void dropFront() {
        buffers().give(words);
        words = BlockPool.NONE;
        at = 0;
        end = 0;
    }

    final void clear() {
        first = null;
        last = null;
        at = end;
    }

    /** Queues the first {@code count} words of an array that nobody else holds. */
    final void append(int[] array, int count, int positions) {
        if (words.length == 0 && first == null) {
            words = array;
            end = count;
        } else if (first == null && words.length - end >= count) {
            System.arraycopy(array, 0, words, end, count);
            end += count;
            buffers().give(array);
        } else if (count == 0 || (last != null && last.extend(array, count, positions))) {
            buffers().give(array);
        } else {
            append(new Piece(array, count, positions));
        }
    }

    final void append(Piece piece) {
        if (last == null) {
            first = piece;
        } else {
            last.next = piece;
        }
        last = piece;
    }

    /** Returns an array that starts with the entry behind the front, or null if there is none. */
    final int @Nullable [] behindFront() {
        return first == null ? null : first.array(buffers());
    }

    /** Counts the queued requests. It changes nothing and unpacks nothing, so anybody may look. No entry may be open. */
    public final long countRequests() {
        long count = Entry.requestsBetween(words, at, end);
        for (Piece piece = first; piece != null; piece = piece.next) {
            count += piece.countRequests();
        }
        return count;
    }

    /** Joins the first entry, which is a loaded run, with the runs that would have been part of it if no slice had ended. */
    final void fuseRuns() {
        for (int length; (length = Entry.end(words, at) - at) <= MOST_FUSED_WORDS; ) {
            if (at + length == end) {
                int[] behind = behindFront();
                if (behind == null || !Entry.areOneRun(words, at, behind, 0)) {
                    return;
                }
                pullIn();
            }
            if (!Entry.areOneRun(words, at, words, at + length)) {
                return;
            }
            at = Entry.fuse(words, at);
        }
    }

    /** Packs all the entries but the first so many {@code positions}, and returns how many words they are. */
    final int packAfter(long positions, WordBuffer scratch, ByteSink out) {
        int count = 0;
        scratch.clear();
        long unwanted = Entry.copyAfter(positions, words, at, end, scratch);
        for (Piece piece = first; piece != null; piece = piece.next) {
            SharedBytes packed = piece.packed();
            if (unwanted >= piece.positions) {
                unwanted -= piece.positions;
            } else if (packed == null || unwanted > 0) {
                unwanted = Entry.copyAfter(unwanted, piece.array(buffers()), 0, piece.words, scratch);
            } else {
                count += drain(scratch, out) + piece.words;
                out.append(packed.array(), packed.start(), packed.length());
            }
        }
        return count + drain(scratch, out);
    }

    /** Puts one piece in the place of the last few, which have the same entries. It does nothing if those begin elsewhere. */
    final void replaceLast(Piece whole) {
        long beforePositions = -whole.positions;
        for (Piece piece = first; piece != null; piece = piece.next) {
            beforePositions += piece.positions;
        }
        Piece before = null;
        for (Piece piece = first; piece != null && beforePositions > 0; piece = piece.next) {
            beforePositions -= piece.positions;
            before = piece;
        }
        if (beforePositions == 0) {
            last = before;
            append(whole);
        }
    }

    private static int drain(WordBuffer scratch, ByteSink out) {
        int count = scratch.size();
        EntryCodec.pack(scratch.array(), 0, count, out);
        scratch.clear();
        return count;
    }

    /** Moves the first piece to the end of the front. */
    private void pullIn() {
        int[] array = requireNonNull(first).array(buffers());
        reserve(first.words);
        Piece piece = removeFirst();
        System.arraycopy(array, 0, words, end, piece.words);
        end += piece.words;
        buffers().give(array);
    }

    private void reserve(int more) {
        if (words.length - end < more) {
            words = buffers().exchange(words, at, end, Math.addExact(end - at, more));
            end -= at;
            at = 0;
        }
    }

    private Piece removeFirst() {
        Piece piece = requireNonNull(first);
        first = piece.next;
        last = first == null ? null : last;
        piece.next = null;
        return piece;
    }
}
