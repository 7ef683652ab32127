package idem.cluster.disks;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stands between a JVM and the C library, and so reaches Ratis's writes as well as ours, whichever classes make them.
 * A library can be preloaded only as a process starts, so a test that needs it runs in a JVM of its own.
 */
final class Shim {
    static final int EIO = 5;
    static final int ENOSPC = 28;

    private static final String FOLDER = "idem.shim.folder";
    private static final int PATH_MAX = 4096;
    private static final Map<Path, FaultyDisk> DISKS = new ConcurrentHashMap<>();

    private Shim() {}

    /** Runs a class's {@code main} under the shim, requires it to succeed, and returns what it printed. */
    static String run(Path folder, Class<?> main, String... arguments) throws IOException, InterruptedException {
        Path printed = folder.resolve("printed");
        Path log = folder.resolve("log");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:-OmitStackTraceInFastThrow",
                // Each of a hundred nodes would ask for a collection of the heap that they share.
                "-XX:+DisableExplicitGC",
                "-XX:+UseG1GC",
                "-XX:G1PeriodicGCInterval=10000",
                "-XX:TieredStopAtLevel=1",
                "--sun-misc-unsafe-memory-access=allow",
                "--enable-native-access=ALL-UNNAMED",
                "-D" + FOLDER + "="
                        + Files.createDirectory(folder.resolve("disks")).toRealPath(),
                Shim.class.getName(),
                main.getName()));
        command.addAll(List.of(arguments));
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectOutput(printed.toFile()).redirectError(log.toFile());
        builder.environment().put("LD_PRELOAD", compile(folder).toString());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = builder.start();
        try {
            int exit = process.waitFor();
            String logged = Files.readString(log);
            assertThat(exit)
                    .as("%s%s", Files.readString(printed), logged.substring(Math.max(0, logged.length() - 8000)))
                    .isZero();
            return Files.readString(printed);
        } finally {
            process.destroyForcibly();
        }
    }

    public static void main(String[] arguments) {
        try {
            install();
            Class.forName(arguments[0]).getMethod("main", String[].class).invoke(null, (Object)
                    List.of(arguments).subList(1, arguments.length).toArray(String[]::new));
        } catch (Throwable failure) {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        }
        Runtime.getRuntime().halt(0);
    }

    /** Returns the folder that disks may be made in. */
    static Path folder() {
        return Path.of(System.getProperty(FOLDER));
    }

    static void mount(Path folder, FaultyDisk disk) {
        DISKS.put(folder, disk);
    }

    static void unmount(Path folder) {
        DISKS.remove(folder);
    }

    private static Path compile(Path folder) throws IOException, InterruptedException {
        Path source = folder.resolve("shim.c");
        Path library = folder.resolve("shim.so");
        try (InputStream in = Shim.class.getResourceAsStream("shim.c")) {
            Files.copy(in, source);
        }
        Process gcc = new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl")
                .redirectErrorStream(true)
                .start();
        List<String> said = gcc.inputReader().lines().toList();
        assertThat(gcc.waitFor()).as("gcc said %s", said).isZero();
        return library;
    }

    @SuppressWarnings("restricted")
    private static void install() throws Throwable {
        Linker linker = Linker.nativeLinker();
        FunctionDescriptor type = FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
        MemorySegment hook = linker.upcallStub(
                MethodHandles.lookup().findStatic(Shim.class, "hook", type.toMethodType()), type, Arena.global());
        SymbolLookup shim = SymbolLookup.libraryLookup(Path.of(System.getenv("LD_PRELOAD")), Arena.global());
        linker.downcallHandle(shim.findOrThrow("shim_watch"), FunctionDescriptor.ofVoid(ADDRESS, ADDRESS))
                .invokeExact(Arena.global().allocateFrom(folder().toString()), hook);
    }

    @SuppressWarnings("restricted")
    static long hook(int kind, MemorySegment name, long end) {
        Path path = Path.of(name.reinterpret(PATH_MAX).getString(0)).normalize();
        for (Path above = path; above != null; above = above.getParent()) {
            FaultyDisk disk = DISKS.get(above);
            if (disk != null) {
                try {
                    return disk.answer(new Call(Call.Kind.values()[kind], path, end));
                } catch (IOException e) {
                    // This ends the JVM, as a fault in the test itself should.
                    throw new UncheckedIOException(e);
                }
            }
        }
        return 0;
    }
}
