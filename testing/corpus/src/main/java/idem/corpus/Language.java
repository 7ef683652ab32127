package idem.corpus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** The features of the language, with their state held across a wait. */
final class Language {
    private Language() {}

    public static final class SealedSwitch extends Scenario {
        sealed interface Shape {}

        record Circle(double radius) implements Shape {}

        record Box(int width, int height) implements Shape {}

        @Override
        public Object compute() {
            double area = 0;
            for (Shape shape : List.of(new Circle(2), new Box(2, 3), new Box(4, 4))) {
                area += switch (shape) {
                    case Circle(double r) -> Math.PI * r * r;
                    case Box(int w, int h) when w == h -> pause(w) * w;
                    case Box box -> box.width() * pause(box.height());
                };
            }
            return area;
        }
    }

    public static final class QualifiedEnumCases extends Scenario {
        sealed interface Card {}

        enum Suit implements Card {
            HEARTS,
            SPADES
        }

        record Joker() implements Card {}

        @Override
        public Object compute() {
            String names = "";
            for (Card card : List.of(Suit.SPADES, new Joker(), Suit.HEARTS)) {
                names += switch (card) {
                    case Suit.HEARTS -> "h";
                    case Suit.SPADES -> "s" + pause(1);
                    case Joker _ -> "j";
                };
            }
            return names;
        }
    }

    public static final class RecordMethods extends Scenario {
        record Mixed(byte b, short s, char c, long l, float f, double d, boolean z, String text, List<Integer> list) {}

        @Override
        public Object compute() {
            Mixed mixed = new Mixed((byte) 1, (short) 2, 'c', 1L << 40, 1.5f, 2.5, true, null, List.of(pause(3)));
            return mixed + " " + mixed.hashCode() + " " + mixed.equals(mixed);
        }
    }

    public static final class StringSwitch extends Scenario {

        @Override
        public Object compute() {
            int total = 0;
            for (String word : "one two three".split(" ")) {
                total += switch (word) {
                    case "one" -> pause(1);
                    case "two" -> 20;
                    default -> 300;
                };
            }
            return total;
        }
    }

    public static final class TryFinally extends Scenario {

        @Override
        public Object compute() {
            StringBuilder log = new StringBuilder();
            try {
                try {
                    log.append(pause(1));
                    throw new IllegalStateException("inner");
                } finally {
                    log.append(pause(2));
                }
            } catch (IllegalStateException | IllegalArgumentException e) {
                log.append(pause(3)).append(e);
            }
            return log;
        }
    }

    public static final class TryWithResources extends Scenario {

        @Override
        public Object compute() {
            StringBuilder log = new StringBuilder();
            try (AutoCloseable _ = () -> {
                log.append(pause(2));
                throw new IllegalStateException("closing");
            }) {
                throw new IllegalArgumentException("body " + pause(1));
            } catch (Exception e) {
                return log + e.getMessage() + List.of(e.getSuppressed());
            }
        }
    }

    public static final class OwnExceptions extends Scenario {
        static final class Overdrawn extends Exception {
            final int amount;

            Overdrawn(int amount, Throwable cause) {
                super("by " + amount, cause);
                this.amount = amount;
            }
        }

        @Override
        public Object compute() {
            try {
                throw new Overdrawn(5, new AssertionError("cause"));
            } catch (Overdrawn e) {
                return pause(e.amount) + e.getMessage() + e.getCause();
            }
        }
    }

    public static final class InnerClasses extends Scenario {
        private int total;

        final class Adder {
            void add(int amount) {
                total += pause(amount);
            }
        }

        @Override
        public Object compute() {
            Adder adder = new Adder();
            Runnable twice = new Runnable() {
                @Override
                public void run() {
                    adder.add(1);
                    adder.add(2);
                }
            };
            twice.run();
            return total;
        }
    }

    public static final class Inheritance extends Scenario {
        abstract static class Animal {
            abstract String sound();

            @Override
            public String toString() {
                return getClass().getSimpleName() + " says " + sound();
            }
        }

        interface Loud {
            default String shout() {
                return toString().toUpperCase(Locale.ROOT);
            }
        }

        static final class Dog extends Animal implements Loud {
            @Override
            String sound() {
                return "woof";
            }
        }

        @Override
        public Object compute() {
            Dog dog = new Dog();
            return pause(1) + dog.shout();
        }
    }

    public static final class MethodReferences extends Scenario {

        @Override
        public Object compute() {
            Function<String, Integer> parse = Integer::parseInt;
            ToLongFunction<Integer> widen = Integer::intValue;
            Function<Integer, int[]> allocate = int[]::new;
            Supplier<List<String>> fresh = ArrayList::new;
            BiFunction<String, Integer, Character> charAt = String::charAt;
            IntUnaryOperator waiting = this::pause;
            return widen.applyAsLong(waiting.applyAsInt(parse.apply("7"))) + " " + allocate.apply(3).length
                    + fresh.get() + charAt.apply("abc", 1);
        }
    }

    public static final class Recursion extends Scenario {
        int fibonacci(int n) {
            return n < 2 ? pause(n) : fibonacci(n - 1) + fibonacci(n - 2);
        }

        @Override
        public Object compute() {
            return fibonacci(6);
        }
    }

    public static final class Aliasing extends Scenario {

        @Override
        public Object compute() {
            int[] row = {1, 2};
            int[][] grid = {row, row};
            grid[0][1] = pause(9);
            return Arrays.deepToString(grid) + (grid[0] == grid[1]);
        }
    }

    public static final class Cloning extends Scenario {
        static final class Sheep implements Cloneable {
            int age = 3;

            Sheep copy() throws CloneNotSupportedException {
                return (Sheep) super.clone();
            }
        }

        @Override
        public Object compute() throws Exception {
            Sheep first = new Sheep();
            Sheep second = first.copy();
            second.age += pause(1);
            return first.age + " " + second.age;
        }
    }

    public static final class Locks extends Scenario {
        private int count;

        synchronized void increment() {
            count += pause(1);
        }

        @Override
        public Object compute() {
            synchronized (this) {
                increment();
                increment();
            }
            return count;
        }
    }

    /** Two cases for one record make the compiler switch on its primitive component. */
    public static final class GuardedRecordPatterns extends Scenario {
        sealed interface Payment {}

        record Cash(long cents) implements Payment {}

        record Share(double fraction, Payment of) implements Payment {}

        static long value(Payment payment) {
            return switch (payment) {
                case Cash(long cents) when cents < 0 -> 0;
                case Cash(long cents) -> cents;
                case Share(double fraction, Payment of) when fraction > 1 -> value(of);
                case Share(double fraction, Payment of) -> Math.round(fraction * value(of));
            };
        }

        @Override
        public Object compute() {
            return List.of(value(new Cash(-3)), value(new Share(2, new Share(0.5, new Cash(pause(90))))));
        }
    }
}
