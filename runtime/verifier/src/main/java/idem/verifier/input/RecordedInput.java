package idem.verifier.input;

import idem.api.Input;
import idem.api.spi.Gzip;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** An input that remembers which of its files were opened, since it takes just those to run a wiring again. It is thread-safe. */
public final class RecordedInput implements RandomAccessInput {
    private static final long LEAST_BYTES_KEPT_APART = 1 << 20;

    private final Input input;
    private final Consumer<RunInput> onKeptApart;
    private final Map<String, FileContent> keptApart = new HashMap<>();
    private final Set<String> opened = new TreeSet<>();

    /** @param onKeptApart is told of each such file when it is first opened, so that it can be stored while the wiring reads it */
    public RecordedInput(Input input, Consumer<RunInput> onKeptApart) {
        this.onKeptApart = onKeptApart;
        this.input = input;
    }

    @Override
    public List<String> files() {
        return input.files();
    }

    @Override
    public synchronized FileContent open(String file) {
        FileContent known = keptApart.get(file);
        if (known != null) {
            return known;
        }
        FileContent content = RandomAccessInput.open(input, file);
        opened.add(file);
        if (!Gzip.isItsName(file) && content.size() >= LEAST_BYTES_KEPT_APART) {
            keptApart.put(file, content);
            onKeptApart.accept(new RunInput(new TreeMap<>(Map.of(file, content))));
        }
        return content;
    }

    @Override
    public synchronized byte[] bytes(String file) {
        byte[] bytes = input.bytes(file);
        opened.add(file);
        return bytes;
    }

    /** Says whether a file is large enough to be stored by itself, rather than joined with others. */
    public synchronized boolean isKeptApart(String file) {
        return keptApart.containsKey(file);
    }

    /** Lists the files that have been opened, sorted. */
    public synchronized List<String> opened() {
        return List.copyOf(opened);
    }
}
