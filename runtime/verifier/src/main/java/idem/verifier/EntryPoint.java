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
    private static final int NAMES_SHOWN = 8;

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
        List<String> found = programsIn(path, jar);
        if (found.size() > 1) {
            throw new BadProgramException(path + " has " + found.size() + " programs (" + some(found)
                    + "); choose one with --program, or name it as " + ATTRIBUTE + " in the jar's manifest");
        }
        return found.getFirst();
    }

    static String named(String name, Path path, ProgramJar jar) {
        List<String> all = programsIn(path, jar);
        if (all.contains(name)) {
            return name;
        }
        String end = "." + name.replace('$', '.');
        List<String> found = all.stream()
                .filter(program -> ("." + program.replace('$', '.')).endsWith(end))
                .toList();
        if (found.isEmpty()) {
            throw new BadProgramException(path + " has no program " + name + ", but it has " + some(all));
        } else if (found.size() > 1) {
            throw new BadProgramException(
                    path + " has several programs " + name + " (" + some(found) + "); give the full name");
        }
        return found.getFirst();
    }

    private static List<String> programsIn(Path path, ProgramJar jar) {
        List<String> found = jar.ownClasses().stream()
                .map(file -> file.substring(0, file.length() - SUFFIX.length()))
                .filter(name -> isProgram(path, jar, name))
                .map(name -> name.replace('/', '.'))
                .sorted()
                .toList();
        if (found.isEmpty()) {
            throw new BadProgramException(path + " has no public class that implements " + Program.class.getName());
        }
        return found;
    }

    private static String some(List<String> names) {
        return names.size() <= NAMES_SHOWN
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, NAMES_SHOWN)) + " and others";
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
