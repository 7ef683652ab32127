package idem.verifier.code;

import idem.verifier.rewrite.Rewriter;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.ClassNode;

/** Checks and rewrites the bytecode that a program can reach. */
public final class CodeCheck {
    private CodeCheck() {}

    /**
     * Checks a program without running any of it.
     *
     * @param entryClass the binary name of the class that implements {@link idem.api.Program}
     * @param classBytes gives the class file for a binary name such as {@code a.B$C}, or null if the jar has none
     */
    public static CheckedCode check(String entryClass, Function<String, byte @Nullable []> classBytes) {
        SortedMap<String, byte[]> rewritten = new TreeMap<>();
        for (ClassNode type : new ProgramClasses(classBytes).closure(entryClass.replace('.', '/'))) {
            rewritten.put(type.name.replace('/', '.'), Rewriter.rewrite(type));
        }
        return new CheckedCode(List.of(), rewritten);
    }
}
