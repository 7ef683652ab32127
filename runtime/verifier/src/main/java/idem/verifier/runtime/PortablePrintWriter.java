package idem.verifier.runtime;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replaces {@link PrintWriter}, without the host's line separator, and without addresses. */
public final class PortablePrintWriter extends PrintWriter {
    public PortablePrintWriter(Writer out) {
        super(new Uninterrupted(Objects.requireNonNull(out)));
    }

    /** A program's own writer may throw an {@link InterruptedIOException}, for which the JDK would interrupt a node's thread. */
    private static final class Uninterrupted extends Writer {
        private final Writer target;

        Uninterrupted(Writer target) {
            this.target = target;
        }

        @Override
        public void write(int character) throws IOException {
            try {
                target.write(character);
            } catch (InterruptedIOException _) {
                throw new IOException();
            }
        }

        @Override
        public void write(char[] characters, int from, int length) throws IOException {
            try {
                target.write(characters, from, length);
            } catch (InterruptedIOException _) {
                throw new IOException();
            }
        }

        @Override
        public void write(String text, int from, int length) throws IOException {
            try {
                target.write(text, from, length);
            } catch (InterruptedIOException _) {
                throw new IOException();
            }
        }

        @Override
        public void flush() throws IOException {
            target.flush();
        }

        @Override
        public void close() throws IOException {
            target.close();
        }
    }

    @Override
    public void print(@Nullable Object object) {
        print(Texts.of(object));
    }

    @Override
    public void println() {
        print(Portable.lineSeparator());
    }

    @Override
    public void println(@Nullable Object object) {
        println(Texts.of(object));
    }

    @Override
    public PrintWriter format(String format, @Nullable Object... arguments) {
        return append(Formats.format(format, arguments));
    }

    @Override
    public PrintWriter format(@Nullable Locale locale, String format, @Nullable Object... arguments) {
        return append(Formats.format(locale, format, arguments));
    }
}
