package idem.verifier.runtime;

import java.util.Objects;
import java.util.ResourceBundle;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What {@code System.getLogger} gives a program. Every level is on, since no run may differ from another by a setting. */
record SystemLogger(String name) implements System.Logger {
    @Override
    public String getName() {
        return name;
    }

    @Override
    public boolean isLoggable(Level level) {
        return Objects.requireNonNull(level) != Level.OFF;
    }

    @Override
    public void log(Level level, Object value) {
        write(level, Texts.textOf(value), null);
    }

    @Override
    public void log(Level level, Supplier<String> text) {
        write(level, text.get(), null);
    }

    @Override
    public void log(Level level, Supplier<String> text, @Nullable Throwable thrown) {
        write(level, text.get(), thrown);
    }

    @Override
    public void log(Level level, @Nullable ResourceBundle none, @Nullable String text, @Nullable Throwable thrown) {
        write(level, text, thrown);
    }

    @Override
    public void log(
            Level level,
            @Nullable ResourceBundle none,
            @Nullable String pattern,
            @Nullable Object @Nullable ... arguments) {
        write(
                level,
                pattern == null || arguments == null || arguments.length == 0 ? pattern : fill(pattern, arguments),
                null);
    }

    /** As in the JDK, a bad pattern is logged as it is. */
    private static String fill(String pattern, @Nullable Object[] arguments) {
        try {
            return Formats.message(pattern, arguments);
        } catch (IllegalArgumentException e) {
            MachineFailures.rethrowAnyIn(e);
            return pattern;
        }
    }

    private void write(Level level, @Nullable String text, @Nullable Throwable thrown) {
        if (isLoggable(level)) {
            Logs.write(level.getName() + " " + name, text + "\n", thrown);
        }
    }
}
