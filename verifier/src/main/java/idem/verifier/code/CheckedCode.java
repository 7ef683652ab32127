package idem.verifier.code;

import idem.verifier.refusal.Refusal;
import java.util.List;
import java.util.SortedMap;

/**
 * The verdict on a program's bytecode.
 *
 * @param refusals every reason to refuse it; the classes may be loaded only if there is none
 * @param classes the rewritten class files of all reachable program code, by binary name
 */
public record CheckedCode(List<Refusal> refusals, SortedMap<String, byte[]> classes) {}
