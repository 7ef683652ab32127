package idem.engine.frames;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes a program of loops that sum random terms. Each is a method {@code sumN}, and each can run in vectors. */
final class RandomSums {
    static final String CLASS = "programs.Sums";

    private static final List<String> DOUBLES = List.of(
            "0.0",
            "-0.0",
            "0.5",
            "1.0",
            "3.0",
            "0.1",
            "-2.5",
            "0x1p-53",
            "0x1p-1060",
            "1e300",
            "x",
            "x",
            "y",
            "y",
            "scale",
            "ROOT");
    private static final List<String> LONGS =
            List.of("1L", "-2L", "0xFFFFFFFFL", "0x9E3779B97F4A7C15L", "Long.MIN_VALUE", "a", "a", "(long) k");

    private final Random random;

    RandomSums(long seed) {
        random = new Random(seed);
    }

    String source(int loops) {
        return """
                package programs;
                public class Sums implements idem.api.Program {
                    static final double ROOT = Math.sqrt(2);
                    double scale = 0.375;
                    public void wire(idem.api.Wiring wiring) { %s }
                    static long mix(long z) {
                        z = (z ^ z >>> 30) * 0xBF58476D1CE4E5B9L;
                        return z ^ z >>> 31;
                    }
                    static double unit(long z) { return (mix(z) >>> 11) * 0x1p-53; }
                    static double layer(double loss, double low, double high) {
                        if (loss <= low) return 0;
                        double paid = loss - low;
                        if (paid > high) paid = high;
                        return paid;
                    }
                    double scaled(double value) { return value * scale; }
                %s}
                """.formatted(
                        IntStream.range(0, loops)
                                .mapToObj(number -> "sum" + number + "(0, 0, 0, 0, 0, 0, 0);")
                                .collect(Collectors.joining(" ")),
                        IntStream.range(0, loops).mapToObj(this::method).collect(Collectors.joining()));
    }

    private String method(int number) {
        String loop = pick(List.of(
                "for (; i < to; i++) sum += %s;",
                "for (; i < to; i++) sum += %s;",
                "for (; i < to; i++) { if (" + test(1) + ") continue; sum += %s; }",
                "for (; i < to; i++) if (" + test(1) + ") sum += %s; else { double less = y; sum -= less; }",
                "for (; i < to; i++) { last = %s; sum = last + sum; }",
                "for (; i <= to - 1; i++) sum += %s;",
                "try { while (i < to) { sum += %s; i++; } } catch (RuntimeException e) { return e.toString(); }"));
        return """
                    public String sum%d(double sum, int i, int to, double x, double y, long a, int k) {
                        double last = 0;
                        %s
                        return sum + " " + i + " " + last;
                    }
                """.formatted(number, loop.formatted(term(number)));
    }

    /** A random term is seldom positive and tame for long, and only such terms are added in vectors. */
    private String term(int number) {
        return switch (number % 4) {
            // Terms of few bits make ties, as often or as seldom as the arguments choose.
            case 0 -> "(double) (mix(a + i) >>> k) * x";
            case 1 -> "(unit(a + i) - 0x1p-%d) * Math.abs(%s)".formatted(random.nextInt(1, 14), real(2, false));
            case 2 -> "Math.abs(%s)".formatted(real(3, true));
            default -> real(4, true);
        };
    }

    /** @param varies whether it must depend on the counter */
    private String real(int depth, boolean varies) {
        if (depth == 0) {
            return varies ? pick(List.of("(double) i", "unit(a + i)")) : pick(DOUBLES);
        }
        String first = real(depth - 1, varies);
        String second = real(random.nextInt(depth), random.nextBoolean());
        return switch (random.nextInt(11)) {
            case 0, 1, 2 -> either("(%s " + pick(List.of("+", "-", "*", "/")) + " %s)", first, second);
            case 3 -> either(pick(List.of("Math.min(%s, %s)", "Math.max(%s, %s)")), first, second);
            case 4 ->
                pick(List.of("Math.sqrt(%s)", "Math.abs(%s)", "(- %s)", "scaled(%s)"))
                        .formatted(first);
            case 5 -> "Double.longBitsToDouble(%s)".formatted(whole(depth - 1, varies));
            case 6 -> either("(" + test(depth - 1) + " ? %s : %s)", first, second);
            case 7 -> either("layer(%s, %s, y)", first, second);
            case 8 -> "(double) " + small(depth, varies);
            default -> "(double) " + whole(depth - 1, varies);
        };
    }

    private String whole(int depth, boolean varies) {
        if (depth == 0) {
            return varies ? pick(List.of("(long) i", "(a + i)", "mix(i)")) : pick(LONGS);
        }
        String first = whole(depth - 1, varies);
        String second = whole(random.nextInt(depth), random.nextBoolean());
        return switch (random.nextInt(8)) {
            case 6 -> either("(" + test(depth - 1) + " ? %s : %s)", first, second);
            case 7 -> "(long) " + small(depth, varies);
            case 0, 1, 2 -> either("(%s " + pick(List.of("+", "-", "*", "*", "&", "|", "^")) + " %s)", first, second);
            case 3 -> either(pick(List.of("Math.min(%s, %s)", "Math.max(%s, %s)")), first, second);
            case 4 -> pick(List.of("(- %s)", "(~ %s)", "mix(%s)")).formatted(first);
            default ->
                "(%s %s %s)".formatted(first, pick(List.of("<<", ">>", ">>>")), pick(List.of("k", "3", "32", "63")));
        };
    }

    private String small(int depth, boolean varies) {
        if (depth == 0) {
            return varies ? pick(List.of("i", "(int) mix(i)")) : pick(List.of("k", "3", "-2", "0x7FFFFFFF", "(int) a"));
        }
        String first = small(depth - 1, varies);
        String second = small(random.nextInt(depth), random.nextBoolean());
        return switch (random.nextInt(7)) {
            case 0, 1, 2 -> either("(%s " + pick(List.of("+", "-", "*", "*", "&", "|", "^")) + " %s)", first, second);
            case 3 -> either(pick(List.of("Math.min(%s, %s)", "Math.max(%s, %s)")), first, second);
            case 4 ->
                pick(List.of("(- %s)", "(byte) %s", "(short) %s", "(int) (char) %s"))
                        .formatted(first);
            case 5 -> either("(" + test(0) + " ? %s : %s)", first, second);
            default -> "(%s %s %d)".formatted(first, pick(List.of("<<", ">>", ">>>")), random.nextInt(-1, 34));
        };
    }

    private String test(int depth) {
        String form = "%s " + pick(List.of("<", "<=", ">", ">=", "==", "!=")) + " %s";
        int inner = Math.min(depth, 1);
        return switch (random.nextInt(depth == 0 ? 5 : 8)) {
            case 0 -> either(form, real(inner, true), real(0, false));
            // These are often equal, and often NaN.
            case 1 -> either(form, "Math.sqrt((i & 7) - 2)", pick(List.of("0.0", "1.0", "x")));
            case 2 -> either(form, whole(inner, true), whole(0, random.nextBoolean()));
            case 3 -> either(form, small(inner, true), small(0, random.nextBoolean()));
            case 4 -> either(form, "(i & 3)", pick(List.of("0", "1", "2L")));
            case 5 -> "!(" + test(depth - 1) + ")";
            default -> either("(%s " + pick(List.of("&&", "||")) + " %s)", test(depth - 1), test(depth - 1));
        };
    }

    private String either(String form, String first, String second) {
        return random.nextBoolean() ? form.formatted(first, second) : form.formatted(second, first);
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
