package programs;

import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.log;
import static java.lang.StrictMath.sqrt;

import java.util.Objects;
import java.util.Random;

/** Loops in which vectors can do work that the program never does. Each public method is one call of a loop, on the given case. */
public class Wasteful implements idem.api.Program {
    @Override
    public void wire(idem.api.Wiring wiring) {
        searchPastItsEnd(0); searchInAPaddedTable(0); oneLongLane(0); seldomTakenBranch(0); shortInnerLoops(0); earlyBreak(0);
        rareArguments(0); throwBeforeTheTest(0); throwInACallee(0); throwBeforeANestedLoop(0); throwInANestedLoop(0);
        waitingTime(0); changingData(0);
    }

    static double unit(long seed) {
        long z = seed * 0x9E3779B97F4A7C15L;
        z = (z ^ z >>> 30) * 0xBF58476D1CE4E5B9L;
        return ((z ^ z >>> 31) >>> 11) * 0x1p-53;
    }

    static int months(double debt, double payment, double rate) {
        int months = 0;
        for (; debt > 0; months++) debt = debt * (1 + rate / 12) - payment;
        return months;
    }

    /** At a rate a little above the answer, the debt is never repaid. */
    public static double searchPastItsEnd(int which) {
        int tenths = 0;
        while (months(200_000, 1000 + which, tenths / 1000.0) <= 360) tenths++;
        return tenths;
    }

    /** The search ends in a scalar stage, after the vectors have met the zeros. */
    public static double searchInAPaddedTable(int which) {
        double[] payments = new double[100];
        java.util.Arrays.fill(payments, 0, 40, 1000 + which);
        double spent = 0;
        for (int i = 0; i < payments.length && spent < 10_000; i++) spent += months(200_000, payments[i], 0.04);
        return spent;
    }

    public static double oneLongLane(int which) {
        double sum = 0;
        for (int i = 0; i < 512; i++) {
            double x = which;
            for (int j = i % 64 == 7 ? 500 : 0; j > 0; j--) x = sqrt(x + 2) / (x + 1);
            sum += x;
        }
        return sum;
    }

    static double lengthy(long z) {
        return sqrt(unit(z) / (1 + unit(z + 1))) + sqrt(unit(z + 2) / (1 + unit(z + 3))) * unit(z + 4) / (2 + unit(z + 5));
    }

    public static double seldomTakenBranch(int which) {
        double sum = 0;
        for (int i = 0; i < 1000; i++) if (unit(which - i) < 0.001) sum += lengthy(i) + lengthy(3L * i) * lengthy(7L * i);
        return sum;
    }

    public static double shortInnerLoops(int which) {
        int columns = which & 1;
        double sum = 0;
        for (int row = 0; row < 8; row++) {
            double x = 0;
            for (int column = 0; column < columns; column++) x += sqrt(row + column) / (1 + row * x);
            sum += x;
        }
        return sum;
    }

    public static double earlyBreak(int which) {
        for (int i = 0; i < 100_000; i++) if (sqrt(i) * 3 + i / 7.0 > 6 * unit(which)) return i;
        return -1;
    }

    public static double rareArguments(int which) {
        double sum = 0;
        for (int i = 0; i < 100; i++) sum += exp(log(i % 3) + unit(which + i));
        return sum;
    }

    /** This map has a fixed point in every case but one in 500, where it is chaotic. */
    static double stepOfMap(double x, long seed) {
        return (seed % 500 == 77 ? 3.9 : 1.7 + 0.6 * unit(seed)) * x * (1 - x) - x;
    }

    public static double throwBeforeTheTest(int which) {
        double sum = 0;
        for (int i = 0; i < 1000; i++) {
            try {
                double x = 0.3, step;
                int steps = 0;
                do {
                    if (++steps > 40) throw new ArithmeticException("no convergence");
                    x += step = stepOfMap(x, which + i);
                } while (Math.abs(step) > 1e-9);
                sum += x;
            } catch (ArithmeticException e) {
                sum--;
            }
        }
        return sum;
    }

    public static double throwInACallee(int which) {
        double sum = 0;
        for (int i = 0; i < 1000; i++) {
            try {
                double x = 0.3, step = 1;
                for (int steps = 0; Math.abs(step) > 1e-9; steps++) {
                    Objects.checkIndex(steps, 40);
                    x += step = stepOfMap(x, which + i);
                }
                sum += x;
            } catch (IndexOutOfBoundsException e) {
                sum--;
            }
        }
        return sum;
    }

    public static double throwBeforeANestedLoop(int which) {
        double sum = 0;
        for (int i = 0; i < 1000; i++) {
            try {
                double x = 0;
                for (int j = 0; j < 3; j++) {
                    int left = i % 500 == 77 ? -1 : 6 + j;
                    Objects.checkIndex(left, 99);
                    for (; left != 0; left--) x += sqrt(unit(which + left + i));
                }
                sum += x;
            } catch (IndexOutOfBoundsException e) {
                sum--;
            }
        }
        return sum;
    }

    public static double throwInANestedLoop(int which) {
        double sum = 0;
        for (int i = 0; i < 1000; i++) {
            try {
                double x = 0.3, step;
                int steps = 0;
                do {
                    double before = x;
                    for (int j = 0; j < 2; j++) {
                        Objects.checkIndex(steps++, 60);
                        x += stepOfMap(x, which + i) / sqrt(1 + x * 1e-9);
                    }
                    step = x - before;
                } while (Math.abs(step) > 1e-9);
                sum += x;
            } catch (IndexOutOfBoundsException e) {
                sum--;
            }
        }
        return sum;
    }

    /** A scalar stage draws ahead of the vectors, which end the loop after about 60 iterations. */
    public static double waitingTime(int which) {
        var random = new Random(which * 7919L);
        int years = 0;
        while (exp(1 + 0.8 * random.nextGaussian()) < 15) years++;
        return years;
    }

    /** In negative cases, every second argument is rare. */
    public static double changingData(int which) {
        int odd = which < 0 ? 0 : 1;
        double sum = 0;
        for (int i = 0; i < 1000; i++) sum += exp(log((i & 1) + odd) + unit(which + i));
        return sum;
    }
}
