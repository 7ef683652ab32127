package idem.verifier.program;

import idem.verifier.refusal.Refusal;
import java.util.List;
import java.util.SortedMap;

/** A program whose code has passed the check, and which has yet to be wired. The parts are those of a {@link CheckedProgram}. */
public record PassedCode(Originals originals, SortedMap<String, byte[]> classes, List<Refusal> warnings) {}
