package idem.corpus;

import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Members and signatures that the check must find as the JVM does, and constants that it must leave alone. */
final class Linking {
    private Linking() {}

    static class Policy {
        private static final double[] RATES = {0.01};

        static double[] rates() {
            return RATES;
        }
    }

    interface Coastal {
        double[] RATES = {0.25};
    }

    static final class CoastalPolicy extends Policy implements Coastal {
        double rate() {
            return RATES[0];
        }
    }

    public static final class ConstantNamedLikeAPrivateField extends Scenario {
        @Override
        public Object compute() {
            return new CoastalPolicy().rate() + " " + Policy.rates()[0];
        }
    }

    public static final class CaughtExceptionInAConstant extends Scenario {
        static final List<Object> RULES = List.of(rule("[A-Z]{3}"), rule("(flood"));

        private static Object rule(String text) {
            try {
                return Pattern.compile(text);
            } catch (PatternSyntaxException e) {
                return e;
            }
        }

        @Override
        public Object compute() {
            List<Object> rules = new ArrayList<>(RULES);
            pause(1);
            return rules.stream().filter(Pattern.class::isInstance).count();
        }
    }

    public static final class ConstantMapThatCannotBeListed extends Scenario {
        static final Map<Integer, Integer> SQUARES = Collections.unmodifiableMap(new AbstractMap<>() {
            @Override
            public Integer get(Object key) {
                return (Integer) key * (Integer) key;
            }

            @Override
            public Set<Entry<Integer, Integer>> entrySet() {
                throw new UnsupportedOperationException();
            }
        });

        @Override
        public Object compute() {
            return SQUARES.get(pause(4));
        }
    }
}
