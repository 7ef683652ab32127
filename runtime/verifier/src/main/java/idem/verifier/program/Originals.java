package idem.verifier.program;

import java.util.List;
import java.util.SortedMap;

/**
 * All that the check read of a program's code, so that somebody else can check that again.
 *
 * @param classFiles as the compiler wrote them, by their paths in a jar
 * @param libraries the paths of those that came as part of a library
 */
public record Originals(String entryClass, SortedMap<String, byte[]> classFiles, List<String> libraries) {}
