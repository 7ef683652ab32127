package idem.cluster.node.subprocess;

import idem.cluster.input.WiringFiles;
import idem.cluster.ledger.InputHashes;
import idem.verifier.ProgramSource;
import idem.verifier.input.FileContent;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.Originals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** What a client says that its submission was made from, and what the run's manifest will say. A bundled example has an empty jar. */
record ClaimedOrigin(byte[] jar, InputHashes inputs) {
    /** Returns the program in the jar. Of the class files that were {@code sent}, it has only those that may lie outside that. */
    ProgramSource source(Originals sent) throws IOException {
        if (jar.length == 0) {
            return ProgramSource.of(sent);
        }
        Path file = Files.createTempFile("idem-program-", ".jar");
        try {
            return ProgramSource.ofLoneJar(Files.write(file, jar), inputs.entry(), sent);
        } finally {
            Files.delete(file);
        }
    }

    /** Says how the input that a wiring has seen differs, if it does. A file that it has not opened has no effect on the run. */
    Optional<String> objectionTo(CheckedProgram program, WiringFiles files, Function<FileContent, String> hash) {
        if (!files.names().equals(List.copyOf(inputs.byName().keySet()))) {
            return Optional.of("its input has other files than were hashed");
        }
        return program.wiringInput().opened().stream()
                .filter(name -> !hash.apply(program.wiringInput().open(name))
                        .equals(inputs.byName().get(name)))
                .map(name -> name + " does not have the hash that was given for it")
                .findFirst();
    }
}
