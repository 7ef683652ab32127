package idem.verifier.program;

import java.util.SortedMap;

/** What the check makes of code that has not been wired. The parts are those of a {@link CheckedProgram}. */
public record CheckedClasses(
        SortedMap<String, byte[]> classes, SortedMap<String, byte[]> suspendable, ClassLoader loader) {}
