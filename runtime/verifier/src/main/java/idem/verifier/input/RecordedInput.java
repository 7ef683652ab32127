package idem.verifier.input;

import idem.api.Input;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** An input that remembers which of its files were opened, since it takes just those to run a wiring again. It is thread-safe. */
public final class RecordedInput implements RandomAccessInput {
    private final Input input;
    private final Set<String> opened = new ConcurrentSkipListSet<>();

    public RecordedInput(Input input) {
        this.input = input;
    }

    @Override
    public List<String> files() {
        return input.files();
    }

    @Override
    public FileContent open(String file) {
        FileContent content = RandomAccessInput.open(input, file);
        opened.add(file);
        return content;
    }

    @Override
    public byte[] bytes(String file) {
        byte[] bytes = input.bytes(file);
        opened.add(file);
        return bytes;
    }

    /** Lists the files that have been opened, sorted. */
    public List<String> opened() {
        return List.copyOf(opened);
    }
}
