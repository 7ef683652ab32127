package idem.engine.replay;

import idem.api.spi.InputReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/** Reads the run's input, and keeps what it has read. */
public final class InputTape implements InputReader {
    private final InputReader source;
    private final List<Stretch.Read> reads = new ArrayList<>(0);
    private long bytes;

    public InputTape(InputReader source) {
        this.source = source;
    }

    /** Returns a reader that gives the same answers to the same questions, and can't answer others. */
    static InputReader playing(List<Stretch.Read> reads) {
        Queue<Stretch.Read> left = new ArrayDeque<>(reads);
        return (file, position, into, offset, length) -> {
            Stretch.Read next = left.poll();
            if (next == null
                    || !next.file().equals(file)
                    || next.position() != position
                    || next.bytes().length != length) {
                throw new ReplayEnd(Finding.unknown("it read other input"));
            }
            System.arraycopy(next.bytes(), 0, into, offset, length);
        };
    }

    @Override
    public void read(String file, long position, byte[] into, int offset, int length) {
        source.read(file, position, into, offset, length);
        bytes += length;
        if (isWhole()) {
            reads.add(new Stretch.Read(file, position, Arrays.copyOfRange(into, offset, offset + length)));
        }
    }

    public boolean isWhole() {
        return bytes / Integer.BYTES <= Stretch.MOST_WORDS;
    }

    public List<Stretch.Read> reads() {
        return reads;
    }
}
