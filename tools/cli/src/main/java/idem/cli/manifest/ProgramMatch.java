package idem.cli.manifest;

import idem.cluster.transport.Build;
import idem.cluster.transport.Sha256;
import java.util.ArrayList;
import java.util.List;

/**
 * Whether the program at hand is the one that a manifest names. The classes' hash is taken after the rewrites, so it can
 * be compared only within one build.
 */
public record ProgramMatch(Provenance recorded, Provenance given) {
    /** Lists what shows it to be another program. */
    public List<String> differences() {
        if (!recorded.jarSha256().equals(given.jarSha256()) || (isExample() && isRenamed())) {
            return List.of("the program " + given.name() + " is not the " + recorded.name() + " in the manifest"
                    + (hasSameClasses() ? ", although its classes are the same" : ""));
        }
        if (!hasSameClasses() && !isExample() && !isOtherBuild()) {
            return List.of("the classes of " + given.name() + " are not those of the " + recorded.name()
                    + " in the manifest: a library has changed, or it is another of the jar's programs");
        }
        if (!recorded.entry().isEmpty() && !recorded.entry().equals(given.entry())) {
            return List.of("the run's program was " + recorded.entry() + ", and this is another");
        }
        return List.of();
    }

    /** Lists what has changed since the run, but does not count against a record that repeats. */
    public List<String> notes() {
        List<String> notes = new ArrayList<>();
        if (isRenamed() && differences().isEmpty()) {
            notes.add("the manifest calls the program " + recorded.name());
        }
        if (isOtherBuild()) {
            notes.add("the run used " + recorded.nameOfBuild() + "; this is " + given.build());
        }
        if (!recorded.jdk().equals(given.jdk())) {
            notes.add("the run used JDK " + recorded.jdk() + ", and this is " + given.jdk());
        }
        if (!hasSameClasses() && !isExample() && differences().isEmpty()) {
            notes.add("the jar is the same; each build rewrites its classes otherwise, so libraries outside it are"
                    + " judged only by what they did");
        }
        if (isChangedExample()) {
            notes.add("the classes of the example are not those of the run, so it is judged only by what it did");
        }
        return notes;
    }

    /** Says whether the run used another build of Idem, or another JDK. */
    public boolean isOtherBuild() {
        return !Build.computeAlike(recorded.build(), given.build());
    }

    /** A bundled example comes with Idem, so its user can't supply the code that made the run. */
    public boolean isChangedExample() {
        return isExample() && !hasSameClasses() && differences().isEmpty();
    }

    private boolean isExample() {
        return given.jarSha256().equals(Sha256.of(new byte[0]));
    }

    private boolean isRenamed() {
        return !recorded.name().equals(given.name());
    }

    private boolean hasSameClasses() {
        return recorded.codeSha256().equals(given.codeSha256());
    }
}
