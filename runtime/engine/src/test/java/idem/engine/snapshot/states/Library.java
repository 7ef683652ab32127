package idem.engine.snapshot.states;

import java.math.*;
import java.nio.ByteBuffer;
import java.nio.charset.*;
import java.time.*;
import java.time.format.DateTimeFormatter;
import java.util.*;
import java.util.function.*;
import java.util.regex.*;
import java.util.stream.*;

/** The JDK's values, and the lambdas that it makes for itself. */
public final class Library {
    static final class Length implements Function<String, Integer>, ToIntFunction<String>, Predicate<String> {
        @Override
        public Integer apply(String text) {
            return text.length();
        }

        @Override
        public int applyAsInt(String text) {
            return text.length();
        }

        @Override
        public boolean test(String text) {
            return text.length() > 1;
        }
    }

    public static final class Values extends State {
        StringBuilder text = new StringBuilder("ab");
        Random random = new Random(7);
        double gaussian = random.nextGaussian();
        SplittableRandom splittable = new SplittableRandom(3).split();
        BigDecimal amount = new BigDecimal("123456789012345678901234567890.25");
        BigDecimal zero = BigDecimal.ZERO;
        BitSet bits = BitSet.valueOf(new long[] {5});
        ByteBuffer buffer = ByteBuffer.allocate(16).putInt(3);
        Charset charset = StandardCharsets.UTF_8;
        Locale locale = Locale.forLanguageTag("de-Latn-CH");
        ZonedDateTime time = ZonedDateTime.of(2060, 3, 1, 2, 3, 4, 5, ZoneId.of("Europe/Paris"));
        OffsetDateTime utc = time.toOffsetDateTime().withOffsetSameInstant(ZoneOffset.UTC);
        DateTimeFormatter format = DateTimeFormatter.ofPattern("uuuu MMM dd", Locale.ROOT);
        Matcher matcher = Pattern.compile("(?i)(?<word>[a-c&&[^b]]\\w+|\\p{L}.)\\s*(\\d{1,3})?\\b")
                .matcher("Ax 12 cat éa 7");
        boolean found = matcher.find();

        @Override
        List<?> observe() {
            return List.of(
                    text.append('\u4E00').capacity(),
                    random.nextGaussian(),
                    random.nextInt(),
                    splittable.nextLong(),
                    amount.pow(2),
                    zero == BigDecimal.ZERO,
                    bits,
                    buffer.flip().getInt(),
                    charset == StandardCharsets.UTF_8,
                    locale.equals(Locale.forLanguageTag("de-Latn-CH")),
                    time.plusMonths(4),
                    utc.getOffset() == ZoneOffset.UTC,
                    LocalDate.parse(format.format(time), format),
                    matcher.group("word"),
                    matcher.find(),
                    matcher.group(),
                    matcher.replaceAll("<$1>"));
        }
    }

    public static final class Exceptions extends State {
        static final class Rude extends NullPointerException {
            @Override
            public StackTraceElement[] getStackTrace() {
                throw new AssertionError("a snapshot ran the program's code");
            }

            @Override
            public String getMessage() {
                throw new AssertionError("a snapshot ran the program's code");
            }
        }

        Exception wrapped = new IllegalStateException("outer", new ArithmeticException("inner"));
        Exception bare = new Exception();
        Exception rude = new Rude();
        Exception implicit;
        int[] missing;

        public Exceptions() {
            try {
                missing[0]++;
            } catch (NullPointerException e) {
                implicit = e;
            }
        }

        @Override
        List<?> observe() {
            bare.addSuppressed(wrapped);
            return List.of(
                    wrapped.getCause(),
                    wrapped.getStackTrace()[0].getLineNumber(),
                    bare.initCause(implicit),
                    bare.getSuppressed().length,
                    wrapped.getSuppressed().length,
                    implicit.getMessage());
        }
    }

    public static final class Lambdas extends State {
        Comparator<String> order = Comparator.comparingInt(new Length())
                .reversed()
                .thenComparing(Comparator.nullsFirst(Comparator.comparing(Function.<String>identity())));
        Function<String, Integer> composed = new Length().andThen(Function.identity());
        Predicate<String> test = new Length()
                .negate()
                .or(Predicate.isEqual("ccc"))
                .and(Predicate.isEqual(null).negate());
        Comparator<Map.Entry<String, Integer>> byValue = Map.Entry.comparingByValue();
        BinaryOperator<String> larger = BinaryOperator.maxBy(order);

        @Override
        List<?> observe() {
            List<String> words = List.of("b", "ccc", "aa", "a");
            return List.of(
                    words.stream().sorted(order).toList(),
                    composed.apply("xy"),
                    words.stream().filter(test).toList(),
                    byValue.compare(Map.entry("", 1), Map.entry("", 2)),
                    larger.apply("a", "bb"));
        }
    }

    public static final class HalfBuiltStreams extends State {
        Stream<Integer> unstarted =
                Stream.of("a", "bb", "cc").map(new Length()).distinct().sorted().skip(1);
        Iterator<Long> started =
                IntStream.range(0, 9).asLongStream().boxed().limit(6).iterator();
        Iterator<String> split = Pattern.compile(",")
                .splitAsStream("a,bb,cc")
                .filter(new Length())
                .iterator();
        PrimitiveIterator.OfDouble doubles =
                new Random(1).ints(4).asDoubleStream().iterator();
        Object[] firsts = {started.next(), split.next(), doubles.next()};
        List<Collector<? super String, ?, ?>> collectors = List.<Collector<? super String, ?, ?>>of(
                Collectors.toList(),
                Collectors.toSet(),
                Collectors.toUnmodifiableList(),
                Collectors.joining("+"),
                Collectors.joining(),
                Collectors.groupingBy(new Length(), Collectors.counting()),
                Collectors.partitioningBy(new Length()),
                Collectors.summarizingInt(new Length()),
                Collectors.averagingInt(new Length()),
                Collectors.toMap(Function.identity(), new Length()),
                Collectors.mapping(new Length(), Collectors.<Integer>maxBy(Comparator.naturalOrder())));

        @Override
        List<?> observe() {
            return List.of(
                    unstarted.toList(),
                    drain(started),
                    drain(split),
                    drain(doubles),
                    collectors.stream()
                            .map(each -> Stream.of("a", "bb", "c").collect(each).toString())
                            .toList());
        }
    }
}
