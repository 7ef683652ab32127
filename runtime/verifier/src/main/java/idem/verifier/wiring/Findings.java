package idem.verifier.wiring;

import idem.verifier.ProgramLoader;
import idem.verifier.classes.ApiLibrary;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.util.ArrayList;
import java.util.List;

/** Collects what one run of the wiring did wrong, and knows which of its lines is running. */
final class Findings {
    private final List<Refusal> refusals = new ArrayList<>();
    private final boolean traced;

    Findings(boolean traced) {
        this.traced = traced;
    }

    Findings forAnotherThread() {
        return new Findings(traced);
    }

    /** Returns the innermost line of program code on the calling thread's stack, or nothing in an untraced run. */
    String location() {
        if (!traced) {
            return "";
        }
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(frames -> frames.filter(Findings::isProgramCode).findFirst())
                .map(frame -> frame.getFileName() == null
                        ? frame.getClassName()
                        : frame.getFileName() + ":" + frame.getLineNumber())
                .orElse("the wiring");
    }

    void refuseHere(RefusalCode code, String problem, String advice) {
        refuse(code, location(), problem, advice);
    }

    void refuse(RefusalCode code, String location, String problem, String advice) {
        refusals.add(new Refusal(code, location, problem, List.of(), advice));
    }

    List<Refusal> refusals() {
        return refusals;
    }

    private static boolean isProgramCode(StackWalker.StackFrame frame) {
        return frame.getDeclaringClass().getClassLoader() instanceof ProgramLoader
                && !ApiLibrary.contains(frame.getClassName());
    }
}
