package idem.testkit.libraries;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Idem;
import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.data.Json;
import idem.corpus.Scenario;
import idem.testkit.simulation.Simulation;
import idem.testkit.simulation.Subject;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class JsonTest {
    enum Peril {
        WIND,
        FLASH_FLOOD
    }

    /** No code constructs it, or names its class. */
    record Layer(int number, double annualLimit) {
        Layer {
            if (annualLimit < 0) {
                throw new IllegalArgumentException("a limit can't be negative");
            }
        }
    }

    record Terms(
            String name,
            List<Layer> layers,
            Map<Peril, double[]> rates,
            Optional<LocalDate> ends,
            @Nullable Long cap,
            BigDecimal fee,
            boolean net,
            @Nullable Object notes) {}

    record Treaty(Layer layer) {}

    public static final class RoundTrip extends Scenario {
        @Override
        public Object compute() {
            String saved = """
                    \uFEFF[{"Name": "\\u00e9\\"\\n\\ud83d", "layers": [{"number": 1e1, "annual_limit": 2.5}],\r
                     "rates": {"flash flood": [1, -0.0], "WIND": []}, "fee": 0.10, "net": true, "notes": {"a": [null, 1]}, "cap": null}]
                    """;
            String written = Idem.task(
                            file -> Json.write(Json.read(file, Terms[].class)[0]),
                            InputFile.of("terms.json", saved.getBytes(UTF_16LE)))
                    .get();
            return written + " " + written.equals(Json.write(Json.parse(written, Terms.class)));
        }
    }

    @Test
    void recordsAreReadAndWrittenAlikeOnBothExecutors() {
        assertThat(LibrariesTest.endOf(LibrariesTest.check(RoundTrip.class))).isEqualTo("""
                {"name":"\u00e9\\"\\n\\ud83d","layers":[{"number":10,"annualLimit":2.5}],"rates":{"FLASH_FLOOD":[1.0,-0.0],"WIND":[]},\
                "ends":null,"cap":null,"fee":0.10,"net":true,"notes":{"a":[null,1]}} true""");
        assertThat(Simulation.runWithRoundTrips(new Subject(() -> LibrariesTest.check(RoundTrip.class)))
                        .violations())
                .isEmpty();
    }

    public static final class Mistakes extends Scenario {
        @Override
        public Object compute() {
            List<String> said = new ArrayList<>();
            for (String layer : List.of(
                    "{'number': 1,\n'annualLimt': 2}",
                    "{'number': 1}",
                    "{'number': 1, 'Number': 1}",
                    "{'number': 1.5\n}",
                    "{'number': '1'}",
                    "{'number': 1, 'annualLimit': 1e999}",
                    "\n{'number': 1,\n'annualLimit': -1}",
                    "{'number': 1,}",
                    "{number: 1}",
                    "{'number': 01}",
                    "{'number': 1",
                    "{'\\x': 1}",
                    "{'\u00e9': 1}",
                    "null",
                    "{'number': 1, 'annualLimit': 1}}}")) {
                said.add(read(layer, false));
            }
            said.add(read("{'number': 1, 'other': [{}], 'annualLimit': 1}", true));
            said.add(read("{'other': " + "[".repeat(100_000), true));
            return String.join("\n", said);
        }

        private static String read(String layer, boolean ignoresOthers) {
            var file = InputFile.of(
                    "t.json", ("{'layer': " + layer + "}").replace('\'', '"').getBytes(ISO_8859_1));
            try {
                return ""
                        + (ignoresOthers ? Json.readIgnoringOthers(file, Treaty.class) : Json.read(file, Treaty.class));
            } catch (InvalidInputException e) {
                return "" + e.getMessage();
            }
        }
    }

    @Test
    void eachMistakeIsNamedWithItsLine() {
        assertThat(LibrariesTest.endOf(LibrariesTest.check(Mistakes.class))).isEqualTo("""
                t.json:2: annualLimt is none of number, annualLimit
                t.json:1: layer must have annualLimit
                t.json:1: Number is given twice
                t.json:1: number must be a whole number of 32 bits, but is 1.5
                t.json:1: number must be a number, but the text has "1"}}
                t.json:1: annualLimit must be a number that a double can hold, but is 1e999
                t.json:2: a limit can't be negative
                t.json:1: is not valid JSON: no comma may come before }
                t.json:1: is not valid JSON: it needs a name in double quotes, but has number: 1}}
                t.json:1: is not valid JSON: it needs a comma or }, but has 1}}
                t.json:1: layer must have annualLimit
                t.json:1: is not valid JSON: it needs an escape after a backslash, such as \\\\ for the backslash itself, but has x": 1}}
                t.json: is not valid UTF-8; save it as UTF-8
                t.json:1: layer must be an object, but the text has null}
                t.json:1: is not valid JSON: it needs the end, but has }}
                Treaty[layer=Layer[number=1, annualLimit=1.0]]
                t.json:1: is nested more than 500 deep""");
    }

    enum Rating {
        AA,
        A
    }

    record Credit(
            Optional<Rating> rating,
            Optional<Map<Rating, Integer>> counts,
            Optional<Map<Double, Integer>> curve,
            @Nullable Integer shock10,
            @Nullable Integer a) {}

    public static final class NearMisses extends Scenario {
        @Override
        public Object compute() {
            List<String> said = new ArrayList<>();
            for (String members : List.of(
                    "'rating': 'A-'",
                    "'rating': 'A A'",
                    "'rating': 'a_'",
                    "'counts': {'AA-': 1}",
                    "'curve': {'7d': 1}",
                    "'curve': {'0x1p3': 1}",
                    "'shock-10': 1",
                    "'shock-10': 1, 'Shock 10': 2, 'A-': 3",
                    "'rating': 'aa', 'curve': {'007': 1, '.5': 2}")) {
                var file = InputFile.of(
                        "t.json", ("{" + members + "}").replace('\'', '"').getBytes(ISO_8859_1));
                try {
                    said.add(Json.write(Json.readIgnoringOthers(file, Credit.class)));
                } catch (InvalidInputException e) {
                    said.add("" + e.getMessage());
                }
            }
            return String.join("\n", said);
        }
    }

    @Test
    void aSignOrASuffixMakesAnotherValue() {
        assertThat(LibrariesTest.endOf(LibrariesTest.check(NearMisses.class))).isEqualTo("""
                t.json:1: rating must be one of AA, A, but is A-
                t.json:1: rating must be one of AA, A, but is A A
                t.json:1: rating must be one of AA, A, but is a_
                t.json:1: each name in counts must be one of AA, A, but is AA-
                t.json:1: each name in curve must be a number, but is 7d
                t.json:1: each name in curve must be a number, but is 0x1p3
                t.json:1: shock-10 may or may not mean shock10; if it does, spell it so
                {"rating":null,"counts":null,"curve":null,"shock10":2,"a":null}
                {"rating":"AA","counts":null,"curve":{"7.0":1,"0.5":2},"shock10":null,"a":null}""");
    }

    public static final class OwnAccessor extends Scenario {
        record Loss(String name, long cents) {
            static final Loss DEFAULT = new Loss("b", 1);

            @Override
            public String name() {
                return DEFAULT.name;
            }

            @Override
            public long cents() {
                return Math.max(0, cents);
            }
        }

        @Override
        public Object compute() {
            return Idem.task(cents -> Json.write(List.of(new Loss("a", cents))), -5L)
                    .get();
        }
    }

    @Test
    void aRecordIsWrittenAsItsAccessorsShowIt() {
        assertThat(LibrariesTest.endOf(LibrariesTest.check(OwnAccessor.class)))
                .isEqualTo("[{\"name\":\"b\",\"cents\":0}]");
    }

    public static final class OneNameTwice extends Scenario {
        @Override
        public Object compute() {
            return Json.write(Map.of(1, "a", "1", "b"));
        }
    }

    @Test
    void twoKeysWithOneTextAreNotWritten() {
        assertThat(LibrariesTest.endOf(LibrariesTest.check(OneNameTwice.class))).contains("are both 1 in JSON");
    }

    public static final class NoNumber extends Scenario {
        @Override
        public Object compute() {
            return Json.write(new double[] {Double.NaN});
        }
    }

    @Test
    void aNanIsNotWritten() {
        assertThat(LibrariesTest.endOf(LibrariesTest.check(NoNumber.class))).contains("JSON has no number for NaN");
    }
}
