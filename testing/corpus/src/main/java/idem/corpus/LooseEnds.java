package idem.corpus;

import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Programs that do what is allowed but seldom meant, where the executors could each have made their own choice. */
final class LooseEnds {
    private LooseEnds() {}

    @Ends("served = once")
    public static final class NamesItselfAsNextSender implements Program {
        private static final class Recluse implements Scenario.Starter, Selective {
            private final Sender self;
            private final Publisher results;
            private boolean asked;

            Recluse(Sender self, Publisher results) {
                this.self = self;
                this.results = results;
            }

            @Override
            public Sender nextSender() {
                if (!asked) {
                    asked = true;
                    Idem.self(Scenario.Starter.class).start();
                }
                return self;
            }

            @Override
            public void start() {
                results.publish("served", "once");
            }
        }

        @Override
        public void wire(Wiring wiring) {
            Scenario.Starter recluse = wiring.declare("recluse", Scenario.Starter.class);
            wiring.define(recluse, new Recluse(wiring.sender(recluse), wiring.publisher("served")));
        }
    }

    @Ends("scenario/0 halted in constructor: java.lang.ClassCastException")
    public static final class ChildOfAnotherType extends Scenario {
        @Override
        @SuppressWarnings("unchecked")
        public Object compute() {
            Function<Integer, ?> constructor = _ -> "no echo";
            return Idem.spawn(Echo.class, (Function<Integer, Echo>) constructor, 0)
                    .echo(1)
                    .get();
        }
    }

    @Ends("java.lang.AssertionError: half of ?")
    public static final class HalfACharacterInAFailure extends Scenario {
        @Override
        public Object compute() {
            throw new AssertionError("half of " + Character.MIN_HIGH_SURROGATE);
        }
    }

    @Ends("refused: bad-wiring")
    public static final class HalfACharacterInAName implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("half of " + Character.MIN_HIGH_SURROGATE, Scenario.Starter.class, () -> {})
                    .start();
        }
    }

    @Ends("= [-2, -1, 0, 97, 0, 98]")
    public static final class EncoderWithACache extends Scenario {
        @Override
        public Object compute() throws IOException {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (Writer writer = new OutputStreamWriter(bytes, StandardCharsets.UTF_16)) {
                writer.write('a');
                writer.write(pause('b'));
            }
            return Arrays.toString(bytes.toByteArray());
        }
    }

    @Ends("= [no_NO_NY_#Latn, th_TH_TH_#u-nu-thai, en__#a-bc-z-yy-x-own, a b]")
    public static final class LocalesThatNoTagSpells extends Scenario {
        @Override
        public Object compute() {
            List<Locale> locales = List.of(
                    Locale.forLanguageTag("no-Latn-NO-x-lvariant-NY"),
                    Locale.of("th", "TH", "TH"),
                    Locale.forLanguageTag("en-z-yy-a-bc-x-own"),
                    Locale.of("a b"));
            pause(0);
            return locales;
        }
    }

    @Ends("= en_US en_US")
    public static final class LocaleOfAPredefinedFormatter extends Scenario {
        @Override
        public Object compute() {
            return DateTimeFormatter.ISO_DATE.getLocale() + " " + DateTimeFormatter.RFC_1123_DATE_TIME.getLocale();
        }
    }
}
