package idem.verifier.runtime;

import java.io.PrintWriter;
import java.io.Writer;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Replaces {@link PrintWriter}, without the host's line separator, and without addresses. */
public final class PortablePrintWriter extends PrintWriter {
    public PortablePrintWriter(Writer out) {
        super(out);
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
