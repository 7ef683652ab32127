package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs that skip objects on a real node, each of which must have the receipt of a run from scratch. */
@Timeout(170)
class SkippedObjectsTest extends OnOneNode {
    @Test
    void aDealIsChangedInsertedOrRemoved() {
        node.idem(0, "submit", "deals", "--input", generate("deals-small", "in"));

        for (String edit : List.of("change", "insert", "remove")) {
            String summary = reusing(1, "deals", generate("deals-small", edit, "--edit", edit));
            assertThat(Integer.parseInt(field(summary, "skipped"))).as(edit).isGreaterThan(150);
        }
        assertThat(node.idem(0, "status", "2").out())
                .containsPattern("objects skipped: \\d+ of \\d+, whose logs are those of run 1")
                .containsPattern("deal-\\w+ has changed: it has another first state");
    }

    @Test
    void aRunStartsAgainWithAllItsObjectsIfItsGuessFailsOrATapeIsLost() throws IOException {
        Path treaty = halving(mostlyTasks("treaty"), "books.csv", 1);
        Path policy = halving(mostlyTasks("policy"), "policies.csv", 3);
        // These come first, or the base's objects would be charged for the JVM's warming up.
        String plainTreaty = submit("catloss", treaty);
        String plainPolicy = submit("catloss", policy);
        node.idem(0, "submit", "catloss", "--input", mostlyTasks("in"));

        assertThat(agreeing(submit("catloss", treaty, "--reuse=3"), plainTreaty))
                .containsPattern("\"skipped\":[1-9]");
        assertThat(agreeing(submit("catloss", policy, "--reuse=3"), plainPolicy))
                .contains("group gave another reply than in the base");

        try (Stream<Path> files = Files.walk(folder.resolve("data/remembered"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.write(file, new byte[0]);
            }
        }
        assertThat(agreeing(submit("catloss", treaty, "--reuse=3"), plainTreaty))
                .contains("the tape of group is lost");
    }

    @Test
    void aLineOfEditsSkipsNothingOnceItsFirstRunIsDeleted() {
        Path in = generate("deals-small", "in");
        node.idem(0, "submit", "deals", "--input", in);
        node.idem(0, "submit", "deals", "--input", in, "--reuse=1");

        assertThat(field(reusing(2, "deals", in), "compared_with")).isEqualTo("1");
        node.idem(0, "delete", "1");
        assertThat(reusing(2, "deals", in)).contains("no record of the objects of run 2");
    }

    /** Returns the summary. */
    private String reusing(int base, String program, Path input) {
        String reused = submit(program, input, "--reuse=" + base);
        return agreeing(reused, submit(program, input));
    }

    private String submit(String program, Path input, String... options) {
        Stream<Object> command = Stream.of("submit", program, "--input", input, "--json");
        return node.idem(0, Stream.concat(command, Stream.of(options)).toArray())
                .out();
    }

    private static String agreeing(String reused, String plain) {
        assertThat(field(reused, "receipt")).isEqualTo(field(plain, "receipt"));
        assertThat(field(reused, "requests")).isEqualTo(field(plain, "requests"));
        return reused;
    }

    private Path generate(String size, String name, String... options) {
        Path in = folder.resolve(name);
        Invocation done = Invocation.of(Stream.concat(Stream.of("generate", size, "1", in), Stream.of(options))
                .toArray());
        assertThat(done.exitCode()).as(done.err()).isZero();
        return in;
    }

    /** A guess is made if it stakes under a second, or a tenth of the base's time. Only the share holds on a crowded machine too. */
    private Path mostlyTasks(String name) throws IOException {
        Path in = generate("small", name);
        Path settings = in.resolve("settings.csv");
        Files.writeString(
                settings,
                Files.readString(settings)
                        .replace("years,1000", "years,100")
                        .replace("years_per_period,50", "years_per_period,10")
                        .replace("samples,4", "samples,20000"));
        Path events = in.resolve("events.csv");
        Files.write(
                events,
                Files.readAllLines(events).stream()
                        .filter(row -> row.matches("\\w+,(year|\\d\\d?),.*"))
                        .toList());
        return in;
    }

    /** Halves a column of a file's first row. */
    private static Path halving(Path input, String file, int column) throws IOException {
        List<String> lines = Files.readAllLines(input.resolve(file));
        String[] fields = lines.get(1).split(",", -1);
        fields[column] = Long.toString((long) Double.parseDouble(fields[column]) / 2);
        lines.set(1, String.join(",", fields));
        Files.write(input.resolve(file), lines);
        return input;
    }

    private static String field(String json, String name) {
        Matcher found = Pattern.compile("\"" + name + "\":\"?(\\w+)").matcher(json);
        assertThat(found.find()).as("%s in %s", name, json).isTrue();
        return found.group(1);
    }
}
