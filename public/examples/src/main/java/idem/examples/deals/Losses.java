package idem.examples.deals;

import java.util.Arrays;

/** An amount for each of some events, which are in ascending order. */
public record Losses(int[] events, int[] years, double[] amounts) {
    static final Losses NONE = new Losses(new int[0], new int[0], new double[0]);

    int size() {
        return events.length;
    }

    /** Adds a multiple of {@code other}, event by event. */
    Losses plus(Losses other, double factor) {
        var sum = new Builder(size() + other.size());
        int mine = 0;
        for (int its = 0; its < other.size(); its++) {
            int event = other.events[its];
            for (; mine < size() && events[mine] < event; mine++) {
                sum.add(events[mine], years[mine], amounts[mine]);
            }
            double before = mine < size() && events[mine] == event ? amounts[mine++] : 0;
            sum.add(event, other.years[its], before + other.amounts[its] * factor);
        }
        for (; mine < size(); mine++) {
            sum.add(events[mine], years[mine], amounts[mine]);
        }
        return sum.build();
    }

    static final class Builder {
        private int[] events;
        private int[] years;
        private double[] amounts;
        private int size;

        Builder(int expected) {
            events = new int[expected];
            years = new int[expected];
            amounts = new double[expected];
        }

        void add(int event, int year, double amount) {
            if (size == events.length) {
                resize(2 * size + 16);
            }
            events[size] = event;
            years[size] = year;
            amounts[size++] = amount;
        }

        Losses build() {
            resize(size);
            return new Losses(events, years, amounts);
        }

        private void resize(int length) {
            events = Arrays.copyOf(events, length);
            years = Arrays.copyOf(years, length);
            amounts = Arrays.copyOf(amounts, length);
        }
    }
}
