package idem.verifier;

import idem.api.InvalidInputException;
import idem.verifier.input.FileContent;
import idem.verifier.input.RandomAccessInput;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Input files that are held in memory, by name. */
public record MemoryInput(Map<String, byte[]> contents) implements RandomAccessInput {
    public static final MemoryInput EMPTY = new MemoryInput(Map.of());

    /** Holds each text as UTF-8. */
    public static MemoryInput ofText(Map<String, String> texts) {
        Map<String, byte[]> contents = new TreeMap<>();
        texts.forEach((file, text) -> contents.put(file, text.getBytes(StandardCharsets.UTF_8)));
        return new MemoryInput(contents);
    }

    @Override
    public List<String> files() {
        return contents.keySet().stream().sorted().toList();
    }

    @Override
    public FileContent open(String file) {
        byte[] content = contents.get(file);
        if (content == null) {
            throw new InvalidInputException(file, "no such file in the input");
        }
        return FileContent.of(content);
    }
}
