package idem.verifier.program;

import idem.verifier.stored.Tag;
import java.util.List;
import java.util.SortedMap;

/**
 * All that the check read of a program's code, so that another process, or a later build, can check that again.
 *
 * @param classFiles as the compiler wrote them, by their paths in a jar
 * @param libraries the paths of those that came as part of a library
 */
public record Originals(
        @Tag(1) String entryClass,
        @Tag(2) SortedMap<String, byte[]> classFiles,
        @Tag(3) List<String> libraries) {}
