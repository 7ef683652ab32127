package idem.verifier.jdk;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Reader;
import java.io.Writer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.text.MessageFormat;
import java.text.NumberFormat;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.chrono.ChronoLocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DecimalStyle;
import java.time.format.FormatStyle;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Scanner;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;

/** Builds the objects whose classes or parts the JDK chooses by a name, where a search of its bytecode is blind. */
final class Specimens {
    private static final List<String> CALENDARS = List.of("iso8601", "japanese", "buddhist", "roc", "islamic-umalqura");
    private static final List<String> LOCALES = List.of("en-US", "ja-JP", "th-TH-u-nu-thai", "ar-EG", "de-CH-u-cu-eur");
    private static final List<String> CLASSES_OF_CHARACTERS =
            List.of("Lu", "IsAlphabetic", "IsEmoji", "javaLowerCase", "Punct", "gc=Nd", "IsL", "ASCII", "L1", "all");
    private static final ZonedDateTime MOMENT = ZonedDateTime.of(2021, 1, 1, 15, 4, 5, 0, ZoneId.of("Asia/Tokyo"));

    /** One way to make an object, and a question to which each of its copies must give the same answer. */
    record Specimen<T>(String name, Callable<T> maker, Question<T> question) {
        @Override
        public String toString() {
            return name;
        }
    }

    interface Question<T> {
        Object ask(T object) throws IOException;
    }

    private final List<Specimen<?>> all = new ArrayList<>();

    private Specimens() {}

    static List<Specimen<?>> all() {
        Specimens specimens = new Specimens();
        Charset.availableCharsets().values().forEach(specimens::addCoders);
        specimens.addPatterns();
        LOCALES.forEach(specimens::addFormats);
        return specimens.all;
    }

    private <T> void add(String name, Callable<T> maker, Question<T> question) {
        all.add(new Specimen<>(name, maker, question));
    }

    private void addCoders(Charset charset) {
        byte[] noise = new byte[20_000];
        new Random(1).nextBytes(noise);
        add(
                "a reader of " + charset,
                () -> new InputStreamReader(new ByteArrayInputStream(noise), charset),
                Reader::readAllAsString);
        if (charset.canEncode()) {
            record Pipe(Writer in, ByteArrayOutputStream out) {}
            Callable<Pipe> maker = () -> {
                var out = new ByteArrayOutputStream();
                return new Pipe(new OutputStreamWriter(out, charset), out);
            };
            add("a writer of " + charset, maker, pipe -> {
                pipe.in.append(new String(noise, StandardCharsets.UTF_16)).close();
                return HexFormat.of().formatHex(pipe.out.toByteArray());
            });
        }
    }

    private void addPatterns() {
        Map<String, String> samples = new TreeMap<>();
        for (int point = 0; point <= Character.MAX_CODE_POINT; point += 16) {
            Character.UnicodeBlock block = Character.UnicodeBlock.of(point);
            if (block != null) {
                samples.putIfAbsent("In" + block, Character.toString(point));
            }
            samples.putIfAbsent("Is" + Character.UnicodeScript.of(point), Character.toString(point));
        }
        CLASSES_OF_CHARACTERS.forEach(name -> samples.put(name, "aZ1é."));
        samples.forEach((name, text) -> add(
                "the class of characters " + name,
                () -> Pattern.compile("\\p{" + name + "}"),
                pattern -> pattern.matcher(text).results().count()));
    }

    private void addFormats(String tag) {
        Locale locale = Locale.forLanguageTag(tag);
        for (String calendar : CALENDARS) {
            Locale chosen = new Locale.Builder()
                    .setLocale(locale)
                    .setUnicodeLocaleKeyword("ca", calendar)
                    .build();
            Callable<DateTimeFormatter> maker =
                    () -> DateTimeFormatter.ofPattern("GGGG y MMMM d EEEE B zzzz VV XXX", chosen)
                            .localizedBy(chosen);
            add("a formatter for " + chosen, maker, formatter -> formatter.format(MOMENT));
            add(
                    "a full formatter for " + chosen,
                    () -> DateTimeFormatter.ofLocalizedDateTime(FormatStyle.FULL)
                            .localizedBy(chosen),
                    formatter -> formatter.format(MOMENT));
            add(
                    "a date in " + chosen,
                    () -> DateTimeFormatter.ofPattern("u/M/d")
                            .localizedBy(chosen)
                            .withDecimalStyle(DecimalStyle.STANDARD)
                            .parse(calendar.startsWith("islamic") ? "1440/3/1" : "2020/3/1", ChronoLocalDate::from),
                    date -> List.of(
                            date.toString(),
                            date.getEra().toString(),
                            date.until(MOMENT.toLocalDate()).toString()));
        }
        add(
                "a format of money in " + tag,
                () -> NumberFormat.getCurrencyInstance(locale),
                format -> format.format(-1234.5));
        add(
                "a message in " + tag,
                () -> new MessageFormat("{0,number,percent} {0,date,full} {0,time} {0,choice,0#no|1#some}", locale),
                format -> format.format(new Object[] {1_600_000_000_000L}));
        add(
                "a scanner in " + tag,
                () -> new Scanner("1,234\nb\n").useLocale(locale),
                scanner -> scanner.hasNextInt() + scanner.nextLine());
    }
}
