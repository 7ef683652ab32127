package idem.cluster.client;

import idem.api.spi.Gzip;
import idem.cluster.input.WiringFiles;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import idem.verifier.input.FileContent;
import idem.verifier.input.RecordedInput;
import idem.verifier.input.RunInput;
import idem.verifier.program.CheckedProgram;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Sends the files that only a wiring has read along with a run's input, as one more file, and makes its {@link WiringFiles}. */
final class WiringUpload implements FileContent {
    /** No file of an input has this name. */
    private static final String NAME = "";

    private final List<String> names;
    private final SortedMap<String, WiringFiles.Range> ranges = new TreeMap<>();
    private final NavigableMap<Long, FileContent> byStart = new TreeMap<>();
    private long size;

    WiringUpload(CheckedProgram program) {
        RecordedInput input = program.wiringInput();
        names = input.files();
        SortedMap<String, FileContent> files = new TreeMap<>();
        input.opened().stream()
                .filter(name -> Gzip.isItsName(name) || !program.input().files().containsKey(name))
                .forEach(name -> files.put(name, input.open(name)));
        if (files.values().stream().mapToLong(FileContent::size).sum() <= WiringFiles.MOST_JOINED_BYTES) {
            files.forEach(this::append);
        }
    }

    /** Leaves this file out of all that have been stored. */
    static SortedMap<String, List<BlobRef>> handedOver(SortedMap<String, List<BlobRef>> stored) {
        SortedMap<String, List<BlobRef>> others = new TreeMap<>(stored);
        others.remove(NAME);
        return others;
    }

    /** Has a run's state name the {@code stored} files, and their {@link #list}. */
    static RunState naming(RunState state, BlobRef list, SortedMap<String, List<BlobRef>> stored) {
        return state.withInput(handedOver(stored).values().stream()
                        .flatMap(List::stream)
                        .distinct()
                        .toList())
                .withWiringInput(Stream.concat(Stream.of(list), stored.getOrDefault(NAME, List.of()).stream())
                        .toList());
    }

    RunInput asInput() {
        return ranges.isEmpty() ? RunInput.EMPTY : new RunInput(new TreeMap<>(Map.of(NAME, this)));
    }

    byte[] list(SortedMap<String, List<BlobRef>> stored) {
        return WiringFiles.CODEC.encode(
                new WiringFiles(names, handedOver(stored), ranges, stored.getOrDefault(NAME, List.of())));
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
        for (int done = 0; done < length; ) {
            Map.Entry<Long, FileContent> file = Objects.requireNonNull(byStart.floorEntry(position + done));
            long skipped = position + done - file.getKey();
            int count = (int) Math.min(length - done, file.getValue().size() - skipped);
            file.getValue().read(skipped, into, offset + done, count);
            done += count;
        }
    }

    /** An empty file gives way to the next, which starts at the same place. */
    private void append(String name, FileContent file) {
        ranges.put(name, new WiringFiles.Range(size, file.size()));
        byStart.put(size, file);
        size += file.size();
    }
}
