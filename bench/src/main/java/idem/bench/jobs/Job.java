package idem.bench.jobs;

import idem.api.Program;
import idem.verifier.FolderInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.nio.file.Path;
import java.util.Locale;

/**
 * A bundled program and its input.
 *
 * @param busyObject what the standard faults strike in place of the main job's busiest book
 * @param publisher what they strike in place of its group
 */
public record Job(Class<? extends Program> program, Path input, String busyObject, String publisher) {
    /** Returns the name by which the command line knows the program. */
    public String name() {
        return program.getSimpleName().toLowerCase(Locale.ROOT);
    }

    public CheckedProgram check() {
        return Verifier.check(ProgramSource.ofClass(program), new FolderInput(input));
    }
}
