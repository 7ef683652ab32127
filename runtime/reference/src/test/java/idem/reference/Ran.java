package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.Input;
import idem.api.Program;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.outcome.Outcome;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A finished run, for tests to look at. */
record Ran(Outcome outcome, SortedMap<String, String> results) {
    static Ran of(Class<? extends Program> program, String... settings) {
        return of(reference(program, settings(settings)));
    }

    static Ran of(Reference reference) {
        SortedMap<String, String> results = new TreeMap<>();
        return new Ran(reference.run((name, content) -> results.put(name, new String(content, UTF_8))), results);
    }

    static Reference reference(Class<? extends Program> program, Input input) {
        return new Reference(Verifier.check(ProgramSource.ofClass(program), input));
    }

    static Input settings(String... rows) {
        return MemoryInput.ofText(Map.of("settings.csv", "key,value\n" + String.join("\n", rows)));
    }

    /** The report, with each line number as N, so that tests don't depend on how their programs are laid out. */
    List<String> report() {
        return outcome.report().stream()
                .map(line -> line.replaceAll("\\.java:\\d+", ".java:N"))
                .toList();
    }
}
