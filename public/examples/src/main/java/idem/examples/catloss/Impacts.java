package idem.examples.catloss;

import java.util.Arrays;

/**
 * The events of one period that reach a policy, each with an intensity or a damage. Hundreds of millions of them wait in
 * memory and in checkpoints, so an event and its year are packed into about two bytes.
 *
 * @param steps how far each event, and then its year, is past the one before: seven bits a byte, lowest first, and the
 *     top bit set while more follow
 */
record Impacts(byte[] steps, double[] amounts) {
    static final class Builder {
        private static final int MOST_STEP_BYTES = 5;
        private static final int FIRST_CAPACITY = 64;

        private byte[] steps = {};
        private double[] amounts = {};
        private int stepBytes;
        private int count;
        private int lastEvent;
        private int lastYear;

        void add(int event, int year, double amount) {
            if (count == amounts.length) {
                amounts = Arrays.copyOf(amounts, 2 * count + FIRST_CAPACITY);
            }
            if (stepBytes + 2 * MOST_STEP_BYTES > steps.length) {
                steps = Arrays.copyOf(steps, 2 * (stepBytes + FIRST_CAPACITY));
            }
            amounts[count++] = amount;
            addStep(event - lastEvent);
            addStep(year - lastYear);
            lastEvent = event;
            lastYear = year;
        }

        Impacts build() {
            return new Impacts(Arrays.copyOf(steps, stepBytes), Arrays.copyOf(amounts, count));
        }

        private void addStep(int step) {
            int rest = step;
            for (; rest >= 0x80; rest >>>= 7) {
                steps[stepBytes++] = (byte) (rest | 0x80);
            }
            steps[stepBytes++] = (byte) rest;
        }
    }

    static final class Cursor {
        private final Impacts impacts;
        private int stepBytes;
        private int position = -1;
        private int event;
        private int year;

        Cursor(Impacts impacts) {
            this.impacts = impacts;
        }

        /** Moves to the next impact, and says whether there is one. */
        boolean next() {
            if (++position == impacts.amounts.length) {
                return false;
            }
            event += nextStep();
            year += nextStep();
            return true;
        }

        int event() {
            return event;
        }

        int year() {
            return year;
        }

        double amount() {
            return impacts.amounts[position];
        }

        private int nextStep() {
            int step = 0;
            for (int shift = 0; shift < Integer.SIZE; shift += 7) {
                byte next = impacts.steps[stepBytes++];
                step |= (next & 0x7F) << shift;
                if (next >= 0) {
                    break;
                }
            }
            return step;
        }
    }
}
