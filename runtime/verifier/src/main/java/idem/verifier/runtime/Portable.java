package idem.verifier.runtime;

import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.MissingResourceException;
import java.util.Objects;
import java.util.ResourceBundle;

/** Replacements, by the same names, for methods of the JDK that depend on the host or on the JIT. */
public final class Portable {
    private Portable() {}

    public static String lineSeparator() {
        return "\n";
    }

    public static Charset defaultCharset() {
        return StandardCharsets.UTF_8;
    }

    public static void newLine(BufferedWriter writer) throws IOException {
        writer.write(lineSeparator());
    }

    /** A program is only its classes. Libraries that look for translations of their messages expect this. */
    @SuppressWarnings("DoNotCallSuggester")
    public static ResourceBundle getBundle(String name, Locale locale) {
        throw new MissingResourceException("a program has no resources, in " + locale + " or any locale", name, "");
    }

    /**
     * A tag may ask for the formats of another region, as {@code en-US-u-rg-gbzzzz} does. The JDK would work that out at
     * each use, in a builder that all threads share without a lock, so here the region is replaced at once.
     */
    public static Locale forLanguageTag(String tag) {
        Locale locale = Locale.forLanguageTag(tag);
        String region = locale.getUnicodeLocaleType("rg");
        return region == null || !region.matches("[a-z]{2}zzzz")
                ? locale
                : new Locale.Builder()
                        .setLocale(locale)
                        .setRegion(region.substring(0, 2))
                        .setUnicodeLocaleKeyword("rg", null)
                        .build();
    }

    /** Assertions are always on, whatever the JVM's flags. */
    public static boolean desiredAssertionStatus(Class<?> type) {
        Objects.requireNonNull(type);
        return true;
    }

    /** The JDK's own method ignores any error, and then names an array in another way. */
    public static String getTypeName(Class<?> type) {
        return type.isArray() ? getTypeName(type.getComponentType()) + "[]" : type.getName();
    }

    /** These are the two overloads for which {@code Arrays.sort} has no twin. */
    public static void parallelSort(Comparable<?>[] elements) {
        Arrays.sort(elements);
    }

    public static void parallelSort(Comparable<?>[] elements, int from, int to) {
        Arrays.sort(elements, from, to);
    }

    public static ByteBuffer putDouble(ByteBuffer buffer, double value) {
        return buffer.putLong(Double.doubleToLongBits(value));
    }

    public static ByteBuffer putDouble(ByteBuffer buffer, int index, double value) {
        return buffer.putLong(index, Double.doubleToLongBits(value));
    }

    public static ByteBuffer putFloat(ByteBuffer buffer, float value) {
        return buffer.putInt(Float.floatToIntBits(value));
    }

    public static ByteBuffer putFloat(ByteBuffer buffer, int index, float value) {
        return buffer.putInt(index, Float.floatToIntBits(value));
    }
}
