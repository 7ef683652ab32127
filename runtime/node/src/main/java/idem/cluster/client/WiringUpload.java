package idem.cluster.client;

import idem.api.InvalidInputException;
import idem.api.spi.Gzip;
import idem.cluster.input.ChunkedFile;
import idem.cluster.input.WiringFiles;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import idem.verifier.input.FileContent;
import idem.verifier.input.RandomAccessInput;
import idem.verifier.input.RecordedInput;
import idem.verifier.input.RunInput;
import idem.verifier.input.UnpackedFiles;
import idem.verifier.program.CheckedProgram;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Sends the files that only a wiring has read along with a run's input, and makes its {@link WiringFiles}. It is itself the small ones, joined. */
final class WiringUpload implements FileContent {
    /** No file of an input has this name. */
    private static final String NAME = "";

    private final List<String> names;
    private final SortedMap<String, FileContent> forObjects;
    private final Set<String> handedOver;
    private final SortedMap<String, FileContent> apart = new TreeMap<>();
    private final SortedMap<String, WiringFiles.Range> ranges = new TreeMap<>();
    private final NavigableMap<Long, FileContent> byStart = new TreeMap<>();
    private long size;

    WiringUpload(CheckedProgram program) {
        RecordedInput input = program.wiringInput();
        names = input.files();
        forObjects = program.input().files();
        handedOver = forObjects.keySet();
        for (String name : input.opened()) {
            if (!Gzip.isItsName(name) && handedOver.contains(name)) {
                continue;
            }
            if (input.isKeptApart(name)) {
                apart.put(name, input.open(name));
            } else {
                append(name, input.open(name));
            }
        }
    }

    /** Prepares all of an input for a node's wiring. That may hand any file to objects, so each that is not in a bucket is stored as they would read it. */
    WiringUpload(RandomAccessInput input) {
        names = input.files();
        forObjects = new TreeMap<>();
        handedOver = forObjects.keySet();
        var unpacked = new UnpackedFiles();
        for (String name : names) {
            FileContent file = input.open(name);
            if (file instanceof ChunkedFile chunked
                    && chunked.chunks().getFirst().isInBucket()) {
                apart.put(name, file);
            } else if (Gzip.isItsName(name)) {
                append(name, file);
                unpackForObjects(name, file, unpacked);
            } else {
                forObjects.put(name, file);
            }
        }
    }

    private void unpackForObjects(String name, FileContent file, UnpackedFiles unpacked) {
        try {
            forObjects.put(name, unpacked.add(name, file, () -> {}));
        } catch (InvalidInputException _) {
            // A wiring that opens it is refused for the same cause, so none can hand it over.
        }
    }

    RunInput forObjects() {
        return new RunInput(forObjects);
    }

    /** Returns the files to store beside those that were handed to objects. */
    RunInput asInput() {
        SortedMap<String, FileContent> files = new TreeMap<>(apart);
        if (!ranges.isEmpty()) {
            files.put(NAME, this);
        }
        return new RunInput(files);
    }

    /** Picks the files that were handed to objects from all that have been stored. */
    SortedMap<String, List<BlobRef>> handedOver(SortedMap<String, List<BlobRef>> stored) {
        return only(handedOver, stored);
    }

    byte[] list(SortedMap<String, List<BlobRef>> stored) {
        return WiringFiles.CODEC.encode(new WiringFiles(
                names, handedOver(stored), ranges, stored.getOrDefault(NAME, List.of()), only(apart.keySet(), stored)));
    }

    /** Has a run's state name the {@code stored} files, and their {@link #list}. What stays in a bucket is not the store's to keep. */
    RunState nameIn(RunState state, BlobRef list, SortedMap<String, List<BlobRef>> stored) {
        return state.withInput(chunksOf(handedOver, stored).toList())
                .withWiringInput(Stream.concat(
                                Stream.of(list), chunksOf(asInput().files().keySet(), stored))
                        .toList());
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

    private static Stream<BlobRef> chunksOf(Set<String> files, SortedMap<String, List<BlobRef>> stored) {
        return only(files, stored).values().stream()
                .flatMap(List::stream)
                .filter(chunk -> !chunk.isInBucket())
                .map(BlobRef::stored)
                .distinct();
    }

    private static SortedMap<String, List<BlobRef>> only(Set<String> files, SortedMap<String, List<BlobRef>> stored) {
        SortedMap<String, List<BlobRef>> chosen = new TreeMap<>(stored);
        chosen.keySet().retainAll(files);
        return chosen;
    }
}
