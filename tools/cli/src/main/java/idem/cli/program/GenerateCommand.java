package idem.cli.program;

import idem.cli.command.CommandException;
import idem.cli.command.FileTrouble;
import idem.workloads.Generator;
import idem.workloads.Size;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** {@code idem generate}. */
@Command(name = "generate", description = "Write an input for the example catloss.")
public final class GenerateCommand implements Runnable {
    @Parameters(
            index = "0",
            paramLabel = "SIZE",
            converter = SizeByName.class,
            description = "One of ${COMPLETION-CANDIDATES}.")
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
            throw CommandException.badUsage(
                    "can't write the input to " + folder + " (" + FileTrouble.reason(e) + "); name another folder");
        }
    }

    /** The usual converter lists each size twice when it meets a mistake. */
    static final class SizeByName implements ITypeConverter<Size> {
        @Override
        public Size convert(String name) {
            return Stream.of(Size.values())
                    .filter(size -> size.toString().equalsIgnoreCase(name))
                    .findFirst()
                    .orElseThrow(() ->
                            new TypeConversionException("'" + name + "' is not one of " + List.of(Size.values())));
        }
    }
}
