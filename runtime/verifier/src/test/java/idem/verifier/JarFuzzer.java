package idem.verifier;

import idem.api.InvalidInputException;
import idem.examples.tree.Tree;
import idem.verifier.refusal.RefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.objectweb.asm.ClassReader;

/**
 * The target that {@code scripts/fuzz-jars} gives to Jazzer. An input that looks like a class file replaces its namesake in a
 * sound jar, which gets it past the checksums. Any other input is taken as a whole jar.
 */
public final class JarFuzzer {
    private static final SortedMap<String, byte[]> SOUND = Jars.entriesOf(Tree.class);

    private JarFuzzer() {}

    /** Writes the seeds into the folder that is given. */
    public static void main(String[] arguments) throws IOException {
        List<byte[]> seeds = seeds();
        for (int i = 0; i < seeds.size(); i++) {
            Files.write(Path.of(arguments[0], "seed-" + i), seeds.get(i));
        }
    }

    static List<byte[]> seeds() throws IOException {
        List<byte[]> seeds = new ArrayList<>(SOUND.values());
        seeds.add(Jars.zip(SOUND));
        seeds.add(Jars.zip(Jars.withManifest(
                Map.of("lib/all.jar", Jars.zip(SOUND)),
                "Idem-Program: " + Tree.class.getName() + "\nClass-Path: a.jar")));
        return seeds;
    }

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        var _ = verdictOn(input);
    }

    /** Returns the simple name of the exception, or "accepted". Throws if the check ends in any other way. */
    static String verdictOn(byte[] input) throws IOException {
        Path jar = Files.createTempFile("fuzz", ".jar");
        try {
            Files.write(jar, input.length > 0 && input[0] == (byte) 0xCA ? jarWith(input) : input);
            Verifier.check(ProgramSource.ofJar(jar), MemoryInput.EMPTY, Duration.ofSeconds(3));
            return "accepted";
        } catch (RefusedException | InvalidInputException | BadProgramException e) {
            return e.getClass().getSimpleName();
        } finally {
            Files.delete(jar);
        }
    }

    private static byte[] jarWith(byte[] classFile) throws IOException {
        Map<String, byte[]> entries = new TreeMap<>(SOUND);
        entries.put(pathFor(classFile), classFile);
        return Jars.zip(entries);
    }

    private static String pathFor(byte[] classFile) {
        try {
            String path = Jars.pathOf(new ClassReader(classFile).getClassName());
            return SOUND.containsKey(path) ? path : SOUND.firstKey();
        } catch (RuntimeException | OutOfMemoryError _) {
            return SOUND.firstKey();
        }
    }
}
