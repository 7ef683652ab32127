package idem.verifier.wiring;

import idem.api.Input;
import idem.api.InputFile;
import idem.api.spi.DecimalMarks;
import idem.api.spi.FileNames;
import idem.api.spi.Gzip;
import idem.api.spi.InputReader;
import idem.api.spi.TableValues;
import idem.verifier.input.FileContent;
import idem.verifier.input.RandomAccessInput;
import idem.verifier.input.RunInput;
import idem.verifier.input.UnpackedFiles;
import idem.verifier.input.UnreadableInputError;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The input as a program sees it: only while it is being wired, and with nothing of the host showing through. Any thread may read an open file. */
final class WiringInput extends Anonymous implements Input, InputReader {
    /** A wiring that has read its files so many times over may well be in an endless loop. */
    private static final int MOST_PASSES = 8;

    final Settings settings = new Settings(this);

    private final Input files;
    private final List<String> names;
    private final Map<String, List<String>> namesInAnyCapitals = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final WiringActivity activity;
    private final WiringRun.Listener listener;
    private final Map<String, FileContent> opened = new ConcurrentHashMap<>();
    private final SortedMap<String, FileContent> handedOver = new TreeMap<>();
    private final UnpackedFiles unpacked = new UnpackedFiles();
    private final AtomicLong allowedBytes = new AtomicLong();
    private @Nullable DecimalMarks decimalMarks;

    WiringInput(Input files, WiringActivity activity, WiringRun.Listener listener) {
        super("input");
        this.files = files;
        names = files.files().stream()
                .filter(name -> !FileNames.isSpelling(name, DecimalMarks.FILE))
                .toList();
        names.forEach(name -> namesInAnyCapitals
                .computeIfAbsent(name, _ -> new ArrayList<>(1))
                .add(name));
        this.activity = activity;
        this.listener = listener;
    }

    @Override
    public List<String> files() {
        activity.requireOpen();
        return names;
    }

    @Override
    public void declareSettings(String... keys) {
        activity.requireOpen();
        settings.declare(keys);
    }

    @Override
    public boolean has(String name) {
        return !FileNames.matching(spellingsOf(name), name).isEmpty();
    }

    @Override
    public byte[] bytes(String file) {
        activity.requireOpen();
        return fromHost(file, () -> files.bytes(file));
    }

    @Override
    public InputFile file(String name) {
        String found = FileNames.choose(spellingsOf(name), name);
        return decimalMarks()
                .applyTo(InputReader.file(
                        found, opened.computeIfAbsent(found, this::open).size()));
    }

    @Override
    public void read(String file, long position, byte[] into, int offset, int length) {
        var _ = fromHost(file, () -> {
            Objects.requireNonNull(opened.get(file)).read(position, into, offset, length);
            return into;
        });
        if (length > 0 && allowedBytes.addAndGet(-length) > 0) {
            listener.onProgress().run();
        }
    }

    /** Hears of a file that is in an object's first state, or in a request. */
    void noteHandedOver(InputFile file) {
        if (file.getClass().getName().equals(TableValues.STORED_FILE) && !handedOver.containsKey(file.name())) {
            FileContent content = Objects.requireNonNull(opened.get(file.name()));
            handedOver.put(file.name(), content);
            listener.onKept().accept(new RunInput(new TreeMap<>(Map.of(file.name(), content))));
        }
    }

    RunInput handedOver() {
        return new RunInput(handedOver);
    }

    private DecimalMarks decimalMarks() {
        if (decimalMarks == null) {
            String table = FileNames.choose(files.files(), DecimalMarks.FILE);
            decimalMarks = files.has(table)
                    ? new DecimalMarks(fromHost(table, () -> files.file(table)), names)
                    : new DecimalMarks();
        }
        return decimalMarks;
    }

    private List<String> spellingsOf(String name) {
        activity.requireOpen();
        return Stream.of(name, name + ".gz")
                .flatMap(spelling -> namesInAnyCapitals.getOrDefault(spelling, List.of()).stream())
                .sorted()
                .toList();
    }

    private FileContent open(String file) {
        FileContent stored = fromHost(file, () -> RandomAccessInput.open(files, file));
        FileContent content = Gzip.isItsName(file) ? unpacked.add(file, stored, listener.onProgress()) : stored;
        allowedBytes.addAndGet(MOST_PASSES * content.size());
        return content;
    }

    /** A wiring that caught a disk's failure and went on would build a graph that depends on it. */
    private <T> T fromHost(String file, Supplier<T> reading) {
        listener.reads().add(reading);
        try {
            return reading.get();
        } catch (UncheckedIOException e) {
            throw new UnreadableInputError(file, "can't be read (" + e.getCause() + ")");
        } finally {
            listener.reads().remove(reading);
        }
    }
}
