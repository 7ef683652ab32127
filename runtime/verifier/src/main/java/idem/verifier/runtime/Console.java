package idem.verifier.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@code System.out} and {@code System.err}. All objects share these two, so they have no buffer and no lock, and
 * can't be closed. Whatever a program may call leads to a method here.
 */
public final class Console extends PrintStream {
    public static final PrintStream OUT = new Console("");
    public static final PrintStream ERR = new Console(Logs.STDERR);

    private final String label;

    private Console(String label) {
        super(OutputStream.nullOutputStream());
        this.label = label;
    }

    @Override
    public void print(@Nullable String text) {
        Logs.write(label, String.valueOf(text), null);
    }

    @Override
    public void println(@Nullable String text) {
        print(text + "\n");
    }

    @Override
    public void println() {
        print("\n");
    }

    @Override
    public void print(boolean value) {
        print(String.valueOf(value));
    }

    @Override
    public void println(boolean value) {
        println(String.valueOf(value));
    }

    @Override
    public void print(char value) {
        print(String.valueOf(value));
    }

    @Override
    public void println(char value) {
        println(String.valueOf(value));
    }

    @Override
    public void print(int value) {
        print(String.valueOf(value));
    }

    @Override
    public void println(int value) {
        println(String.valueOf(value));
    }

    @Override
    public void print(long value) {
        print(String.valueOf(value));
    }

    @Override
    public void println(long value) {
        println(String.valueOf(value));
    }

    @Override
    public void print(float value) {
        print(String.valueOf(value));
    }

    @Override
    public void println(float value) {
        println(String.valueOf(value));
    }

    @Override
    public void print(double value) {
        print(String.valueOf(value));
    }

    @Override
    public void println(double value) {
        println(String.valueOf(value));
    }

    @Override
    public void print(char[] value) {
        print(String.valueOf(value));
    }

    @Override
    public void println(char[] value) {
        println(String.valueOf(value));
    }

    @Override
    public void print(@Nullable Object value) {
        print(Texts.of(value));
    }

    @Override
    public void println(@Nullable Object value) {
        println(Texts.of(value));
    }

    @Override
    public PrintStream format(String format, @Nullable Object... arguments) {
        return append(Formats.format(format, arguments));
    }

    @Override
    public PrintStream format(@Nullable Locale locale, String format, @Nullable Object... arguments) {
        return append(Formats.format(locale, format, arguments));
    }

    @Override
    public PrintStream append(@Nullable CharSequence text) {
        print(Texts.of(text));
        return this;
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes) {
        write(bytes, 0, bytes.length);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
        print(new String(bytes, from, length, UTF_8));
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
}
