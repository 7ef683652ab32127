package idem.verifier;

import idem.api.Program;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Finds the class of a jar that implements {@link Program}, without loading any. */
final class EntryPoint {
    private static final String ATTRIBUTE = "Idem-Program";
    private static final String PROGRAM = Type.getInternalName(Program.class);
    private static final String SUFFIX = ".class";

    private EntryPoint() {}

    static String find(Path path, ProgramJar jar) {
        String named = jar.attribute(ATTRIBUTE);
        if (named != null) {
            if (jar.classFile(named.trim().replace('.', '/') + SUFFIX) == null) {
                throw new BadProgramException(
                        path + " has no class " + named + ", which its manifest names as " + ATTRIBUTE);
            }
            return named.trim();
        }
        List<String> found = jar.ownClasses().stream()
                .map(file -> file.substring(0, file.length() - SUFFIX.length()))
                .filter(name -> isProgram(path, jar, name))
                .map(name -> name.replace('/', '.'))
                .sorted()
                .toList();
        if (found.isEmpty()) {
            throw new BadProgramException(path + " has no public class that implements " + Program.class.getName());
        }
        if (found.size() > 1) {
            throw new BadProgramException(path + " has " + found.size() + " programs, among them " + found.get(0)
                    + " and " + found.get(1) + "; name one as " + ATTRIBUTE + " in its manifest");
        }
        return found.getFirst();
    }

    private static boolean isProgram(Path path, ProgramJar jar, String candidate) {
        Set<String> seen = new HashSet<>();
        Deque<String> pending = new ArrayDeque<>(List.of(candidate));
        while (!pending.isEmpty()) {
            String name = pending.remove();
            byte[] classFile = jar.classFile(name + SUFFIX);
            if (!seen.add(name) || classFile == null || ProgramLoader.isProvided(name.replace('/', '.'))) {
                continue;
            }
            try {
                ClassReader reader = new ClassReader(classFile);
                int access = reader.getAccess() & (Opcodes.ACC_PUBLIC | Opcodes.ACC_ABSTRACT);
                if (name.equals(candidate) && access != Opcodes.ACC_PUBLIC) {
                    return false;
                }
                pending.addAll(Arrays.asList(reader.getInterfaces()));
                if (reader.getSuperName() != null) {
                    pending.add(reader.getSuperName());
                }
            } catch (RuntimeException e) {
                throw new BadProgramException(
                        path + ": " + name + SUFFIX + " is not a class file of Java 25 or earlier; compile it again",
                        e);
            }
        }
        return seen.contains(PROGRAM) && !candidate.equals(PROGRAM);
    }
}
