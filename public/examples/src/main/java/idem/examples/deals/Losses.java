package idem.examples.deals;

import java.util.Arrays;
import java.util.List;

/** An amount for each of some events, which are in ascending order. */
public record Losses(int[] events, int[] years, double[] amounts) {
    /** A multiple of some losses. */
    record Part(Losses losses, double factor) {}

    int size() {
        return events.length;
    }

    /** Adds up each event's amounts, in the order of the parts. */
    static Losses sum(List<Part> parts) {
        int count = 0;
        for (Part part : parts) {
            count += part.losses.size();
        }
        // Each has an event above the number of its part.
        long[] order = new long[count];
        int end = 0;
        for (int number = 0; number < parts.size(); number++) {
            for (int event : parts.get(number).losses.events) {
                order[end++] = (long) event << Integer.SIZE | number;
            }
        }
        Arrays.sort(order);

        var sum = new Builder(count);
        int[] taken = new int[parts.size()];
        for (long entry : order) {
            Part part = parts.get((int) entry);
            int at = taken[(int) entry]++;
            sum.addToLast(part.losses.events[at], part.losses.years[at], part.losses.amounts[at] * part.factor);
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

        /** Adds to the last event's amount if this is the same event. */
        void addToLast(int event, int year, double amount) {
            if (size > 0 && events[size - 1] == event) {
                amounts[size - 1] += amount;
            } else {
                add(event, year, amount);
            }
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
