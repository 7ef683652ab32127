package idem.oasis.reports;

import java.nio.charset.StandardCharsets;

/** A result in CSV, which is written a field at a time. It may have millions, so it does without {@code String.format}. */
public final class Table {
    private static final double TOO_LARGE_FOR_A_LONG = 1e18;

    private final StringBuilder text = new StringBuilder();

    public Table(String header) {
        text.append(header).append('\n');
    }

    public Table whole(long number) {
        text.append(number).append(',');
        return this;
    }

    /** Adds a number that is not negative, with this many decimal places, or NaN for one that is not known. */
    public Table decimal(double number, int places) {
        if (Double.isNaN(number)) {
            return text("nan");
        }
        if (number >= TOO_LARGE_FOR_A_LONG) {
            return text(String.format("%." + places + "f", number));
        }
        long scale = 1;
        for (int place = 0; place < places; place++) {
            scale *= 10;
        }
        long whole = (long) number;
        long fraction = Math.round((number - (double) whole) * (double) scale);
        text.append(whole + fraction / scale);
        // The scale's leading 1 keeps the fraction's zeros, and then gives its place to the point.
        int point = text.length();
        text.append(scale + fraction % scale).append(',').setCharAt(point, '.');
        return this;
    }

    /** Adds a number with six decimal places, rounded from its shortest decimal form, which is slow. */
    Table sixPlaces(double number) {
        return text(String.format("%.6f", number));
    }

    public Table text(String field) {
        text.append(field).append(',');
        return this;
    }

    public void endRow() {
        text.setCharAt(text.length() - 1, '\n');
    }

    public byte[] bytes() {
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }
}
