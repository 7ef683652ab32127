package idem.cli;

import idem.workloads.Generator;
import idem.workloads.Size;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code idem generate}. */
@Command(name = "generate", description = "Write an input for the example catloss.")
final class GenerateCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "SIZE", description = "One of ${COMPLETION-CANDIDATES}.")
    private Size size = Size.SMALL;

    @Parameters(
            index = "1",
            paramLabel = "SEED",
            description = "A whole number. docs/catloss.md has the answers for 1.")
    private long seed;

    @Parameters(index = "2", paramLabel = "DIR", description = "The folder to write to.")
    private Path folder = Path.of("");

    @Override
    public void run() {
        try {
            Generator.write(size, seed, folder);
        } catch (IOException e) {
            throw CommandException.badUsage("can't write the input to " + folder + ": " + e);
        }
    }
}
