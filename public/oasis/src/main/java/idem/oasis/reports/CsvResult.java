package idem.oasis.reports;

import java.nio.charset.StandardCharsets;

/** A result in CSV, with the fixed decimal places of Oasis's, which the API's writer does not give. */
public final class CsvResult implements ResultTable {
    private static final double TOO_LARGE_FOR_A_LONG = 1e18;

    private final StringBuilder text = new StringBuilder();

    public CsvResult(String header) {
        text.append(header).append('\n');
    }

    @Override
    public CsvResult whole(long number) {
        text.append(number).append(',');
        return this;
    }

    @Override
    public CsvResult decimal(double number, int places) {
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
    CsvResult sixPlaces(double number) {
        return text(String.format("%.6f", number));
    }

    @Override
    public CsvResult text(String field) {
        text.append(field).append(',');
        return this;
    }

    @Override
    public void endRow() {
        text.setCharAt(text.length() - 1, '\n');
    }

    @Override
    public byte[] bytes() {
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }
}
