package idem.cli.program;

import idem.cli.command.CommandException;
import idem.cli.command.FileTrouble;
import idem.workloads.DealBook;
import idem.workloads.Generator;
import idem.workloads.Size;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** {@code idem generate}. */
@Command(name = "generate", description = "Write an input for the example catloss or deals.")
public final class GenerateCommand implements Runnable {
    private static final String DEALS = "deals";
    private static final String SMALL_DEALS = "deals-small";

    @Spec
    private CommandSpec command = CommandSpec.create();

    @Parameters(
            index = "0",
            paramLabel = "SIZE",
            converter = SizeNames.class,
            completionCandidates = SizeNames.class,
            description = "One of ${COMPLETION-CANDIDATES}.")
    private String size = "";

    @Parameters(
            index = "1",
            paramLabel = "SEED",
            description = "A whole number. docs/catloss.md has the answers for 1.")
    private long seed;

    @Parameters(index = "2", paramLabel = "DIR", description = "The folder to write to. No file in it is overwritten.")
    private Path folder = Path.of("");

    @Option(names = "--edit", paramLabel = "HOW", description = "For deals: ${COMPLETION-CANDIDATES} one deal.")
    private DealBook.@Nullable Edit edit;

    @Option(names = "--edit-seed", paramLabel = "SEED", description = "Picks the deal for --edit.")
    private long editSeed = 1;

    @Override
    public void run() {
        try {
            Map<String, byte[]> files = size.startsWith(DEALS) ? deals() : mainJob();
            for (Map.Entry<String, byte[]> file : files.entrySet()) {
                Path there = folder.resolve(file.getKey());
                if (Files.exists(there)
                        && (Files.size(there) != file.getValue().length
                                || !Arrays.equals(Files.readAllBytes(there), file.getValue()))) {
                    throw CommandException.badUsage(
                            there + " exists, with other bytes; remove it, or name another folder");
                }
            }
            Generator.write(files, folder);
        } catch (IOException e) {
            throw CommandException.badUsage(
                    "can't write the input to " + folder + " (" + FileTrouble.reason(e) + "); name another folder");
        }
    }

    private Map<String, byte[]> mainJob() {
        if (edit != null) {
            throw CommandException.badUsage("--edit is only for " + DEALS + " and " + SMALL_DEALS);
        }
        return Generator.inMemory(Size.valueOf(size.toUpperCase(Locale.ROOT).replace('-', '_')), seed);
    }

    private Map<String, byte[]> deals() {
        DealBook book = size.equals(DEALS) ? DealBook.whole(seed) : DealBook.small(seed);
        if (edit != null) {
            command.commandLine().getOut().println(edit + " " + book.edit(edit, editSeed));
        }
        return book.files();
    }

    static final class SizeNames implements ITypeConverter<String>, Iterable<String> {
        private static final List<String> ALL = Stream.concat(
                        Stream.of(Size.values()).map(Size::toString), Stream.of(DEALS, SMALL_DEALS))
                .toList();

        @Override
        public String convert(String name) {
            return ALL.stream()
                    .filter(name::equalsIgnoreCase)
                    .findFirst()
                    .orElseThrow(() -> new TypeConversionException("'" + name + "' is not one of " + ALL));
        }

        @Override
        public Iterator<String> iterator() {
            return ALL.iterator();
        }
    }
}
