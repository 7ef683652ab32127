package idem.verifier.code;

import idem.verifier.refusal.Refusal;
import java.util.List;
import java.util.SortedMap;

/**
 * The verdict on a program's bytecode.
 *
 * @param refusals every reason to refuse it
 * @param warnings what its libraries would have been refused for, and now fails if it is reached
 * @param classes the rewritten class files of all reachable program code, by binary name; a method with a
 *     refusal throws {@link InternalError} instead of running
 */
public record CheckedCode(List<Refusal> refusals, List<Refusal> warnings, SortedMap<String, byte[]> classes) {
    /** {@return whether there are classes to load, which there are unless one was malformed} */
    public boolean loadable() {
        return !classes.isEmpty();
    }
}
