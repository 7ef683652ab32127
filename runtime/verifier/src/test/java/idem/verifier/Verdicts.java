package idem.verifier;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import idem.api.Program;
import idem.verifier.program.CheckedProgram;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusedException;
import java.util.List;

/** Runs the whole check on a test's own programs. */
public final class Verdicts {
    private Verdicts() {}

    public static CheckedProgram accepted(Class<? extends Program> program) {
        return Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY);
    }

    /** Returns the refusals, which are none if the program is accepted. */
    public static List<Refusal> refusals(Class<? extends Program> program) {
        RefusedException refused = catchThrowableOfType(RefusedException.class, () -> accepted(program));
        return refused == null ? List.of() : refused.refusals();
    }

    /** Returns each refusal as {@code code: problem}. */
    public static List<String> problems(Class<? extends Program> program) {
        return refusals(program).stream()
                .map(refusal -> refusal.code().label() + ": " + refusal.problem())
                .toList();
    }
}
