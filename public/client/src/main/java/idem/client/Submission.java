package idem.client;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A program, with what it is to be run on. It is immutable, so one can be the base of many variants. */
public final class Submission {
    private static final String INPUT_FROM = "--input-from";

    /** A path or a name. */
    private final Object program;

    /** Each value by what comes before its {@code =} on the command line. */
    private final Map<String, Object> options;

    private Submission(Object program, Map<String, Object> options) {
        this.program = program;
        this.options = options;
    }

    /** Takes the program in a jar. */
    public static Submission ofJar(Path jar) {
        return new Submission(Objects.requireNonNull(jar), Map.of());
    }

    /** Takes a bundled example, such as {@code hello} or {@code catloss}. */
    public static Submission ofExample(String name) {
        return new Submission(Objects.requireNonNull(name), Map.of());
    }

    /** Chooses among a jar's programs, by its class's simple or full name. */
    public Submission entry(String className) {
        return with("--program", className);
    }

    /** Names the folder of files that the program reads. */
    public Submission input(Path folder) {
        return with("--input", folder);
    }

    /** Adds the results of runs that are done to the input, under their own names. They are read where they lie, in the cluster. */
    public Submission inputFrom(Run earlier, Run... others) {
        return adding(Stream.concat(Stream.of(earlier), Stream.of(others))
                .map(Run::identity)
                .collect(Collectors.joining(",")));
    }

    /** Adds a run's results in a folder of the input, so that they may have the same names as another run's. */
    public Submission inputFrom(String folder, Run earlier) {
        return adding(folder + "=" + earlier.identity());
    }

    /** Takes from a finished run the work that no edit has touched. The results are those of a run from scratch. */
    public Submission reuse(Run base) {
        return with("--reuse", base.identity());
    }

    /**
     * Replaces or adds a row of the input's {@code settings.csv}, for this run only.
     *
     * @throws IllegalArgumentException if the key has {@code =} in it
     */
    public Submission set(String key, String value) {
        if (key.contains("=")) {
            throw new IllegalArgumentException(
                    "the setting " + key + " has '=' in its name, so it can only be set in settings.csv");
        }
        return with("--set=" + key, value);
    }

    /** Says what lists call the run. */
    public Submission name(String name) {
        return with("--name", name);
    }

    /** Makes a retry safe: if a run has this key already, {@link IdemClient#submit} returns that run. */
    public Submission key(String key) {
        return with("--key", key);
    }

    /** Lets the run leave the queue before those with lower numbers. The default is 0. */
    public Submission priority(int priority) {
        return with("--priority", Integer.toString(priority));
    }

    /** Says whether a twin must compute each result too, before it is saved. The default is the cluster's. */
    public Submission confirm(boolean wanted) {
        return with("--confirm", Boolean.toString(wanted)).with("--no-confirm", Boolean.toString(!wanted));
    }

    /** Has the run keep every object's requests among its results, so that it can be audited in parts. */
    public Submission audit() {
        return with("--audit", "true");
    }

    List<String> arguments() {
        List<String> arguments = new ArrayList<>();
        options.forEach((option, value) -> arguments.add(option + "=" + word(value)));
        arguments.addAll(List.of("--detach", "--", word(program)));
        return arguments;
    }

    private Submission adding(String runs) {
        return with(INPUT_FROM, options.containsKey(INPUT_FROM) ? options.get(INPUT_FROM) + "," + runs : runs);
    }

    private static String word(Object value) {
        return (value instanceof Path path ? Places.absolute(path) : value).toString();
    }

    private Submission with(String option, Object value) {
        Map<String, Object> changed = new LinkedHashMap<>(options);
        changed.put(option, Objects.requireNonNull(value));
        return new Submission(program, changed);
    }
}
