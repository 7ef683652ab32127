package idem.cli;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** Hands on each line of UTF-8 as it ends. What a lingering thread writes after this is closed is dropped. */
final class LineStream extends OutputStream {
    private final Consumer<String> onLine;
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private boolean isClosed;

    LineStream(Consumer<String> onLine) {
        this.onLine = onLine;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (isClosed) {
            return;
        }
        int start = offset;
        for (int i = offset; i < offset + length; i++) {
            if (bytes[i] == '\n') {
                line.write(bytes, start, i - start);
                endLine();
                start = i + 1;
            }
        }
        line.write(bytes, start, offset + length - start);
    }

    @Override
    public synchronized void close() {
        if (line.size() > 0) {
            endLine();
        }
        isClosed = true;
    }

    private void endLine() {
        try {
            onLine.accept(line.toString(StandardCharsets.UTF_8));
        } finally {
            // If the heap has run out, the error's line must not be added to this one.
            line.reset();
        }
    }
}
