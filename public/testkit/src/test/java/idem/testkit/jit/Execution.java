package idem.testkit.jit;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.Program;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Undisturbed;
import idem.verifier.JvmSettings;
import idem.verifier.MemoryInput;
import idem.verifier.OptimizingCompiler;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** A way to run a compiled {@link Batch}, in a JVM of its own. */
enum Execution {
    /** As it was written, and without C2. This is the right answer. */
    COLD,
    /** As it was written, with C2 and our flags, as the JDK's code and the engine's are run. */
    NOT_REWRITTEN,
    /** With C2, after the rewrites: on the reference, and then made suspendable, on the engine. */
    REWRITTEN;

    private static final List<String> HOT = List.of(
            "-XX:TieredStopAtLevel=4",
            "-XX:CompileCommand=BackgroundCompilation,Generated*::*,false",
            "-XX:CompileCommand=CompileThresholdScaling,Generated*::m*,0.1",
            "-XX:CompileCommand=dontinline,Generated::m*");

    /** {@return a line for each method, with its name and its hash, and one for each way in which the engine differed} */
    List<String> run(Path folder, List<String> options) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-Xmx512m"));
        command.addAll(JvmSettings.OPTIONS);
        command.addAll(options);
        command.addAll(this == COLD ? List.of(OptimizingCompiler.OPTION_WITHOUT) : HOT);
        command.addAll(List.of("-cp", folder + File.pathSeparator + System.getProperty("java.class.path")));
        command.addAll(List.of(Execution.class.getName(), name()));
        Path output = folder.resolve(name() + ".txt");
        Process jvm = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectOutput(output.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            if (!jvm.waitFor(10, TimeUnit.MINUTES) || jvm.exitValue() != 0) {
                throw new IOException("the JVM for " + this + " has crashed or hung; see " + output);
            }
        } finally {
            jvm.destroyForcibly();
        }
        return Files.readAllLines(output);
    }

    public static void main(String[] arguments) throws ReflectiveOperationException {
        Class<? extends Program> program = Class.forName(Batch.CLASS).asSubclass(Program.class);
        BiConsumer<String, String> print = (name, hash) -> System.out.println(name + " " + hash);
        if (valueOf(arguments[0]) != REWRITTEN) {
            program.getMethod("publishAll", BiConsumer.class).invoke(null, print);
            return;
        }
        var subject = new Subject(() -> Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY));
        subject.results().forEach((name, hash) -> print.accept(name, new String(hash, UTF_8)));
        Undisturbed.run(subject).violations().forEach(violation -> System.out.println("on the engine, " + violation));
    }
}
