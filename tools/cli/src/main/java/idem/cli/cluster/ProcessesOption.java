package idem.cli.cluster;

import idem.cli.command.CommandException;
import idem.cluster.transport.SharedPort;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --processes N}, for the commands that start servers. */
final class ProcessesOption {
    static final String NAME = "--processes";

    @Option(
            names = NAME,
            paramLabel = "N",
            description =
                    "With 2, a server runs programs in a process apart from its voter and its results (default: 2 for likely voters with room for it).")
    private @Nullable Integer processes;

    boolean areTwo(BooleanSupplier byDefault) {
        if (processes == null) {
            return byDefault.getAsBoolean();
        }
        if (processes != 1 && processes != 2) {
            throw CommandException.badUsage(NAME + " must be 1 or 2, not " + processes);
        }
        if (processes == 2 && !SharedPort.isAvailable()) {
            throw CommandException.badUsage(NAME + " 2 needs Linux on x86-64");
        }
        return processes == 2;
    }
}
