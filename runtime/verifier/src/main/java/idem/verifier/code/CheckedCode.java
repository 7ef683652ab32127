package idem.verifier.code;

import idem.verifier.refusal.Refusal;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The verdict on a program's bytecode.
 *
 * @param refusals every reason to refuse it
 * @param warnings what its libraries would have been refused for, and now fails if it is reached
 * @param classes the rewritten class files of all reachable program code, by binary name; a method with a
 *     refusal throws {@link InternalError} instead of running
 * @param reached a key for each method that can run
 */
public record CheckedCode(
        List<Refusal> refusals, List<Refusal> warnings, SortedMap<String, byte[]> classes, Set<String> reached) {
    /** {@return whether there are classes to load, which there are unless one was malformed} */
    public boolean loadable() {
        return !classes.isEmpty();
    }

    /** {@return whether a method can run} The class may be one that was read anew. */
    public boolean reaches(ClassNode owner, MethodNode method) {
        return reached.contains(keyOf(owner, method));
    }

    static String keyOf(ClassNode owner, MethodNode method) {
        return owner.name + "." + method.name + method.desc;
    }
}
