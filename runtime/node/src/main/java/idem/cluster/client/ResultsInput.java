package idem.cluster.client;

import idem.api.InvalidInputException;
import idem.cluster.input.ChunkedFile;
import idem.cluster.input.FetchedChunks;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import idem.verifier.input.FileContent;
import idem.verifier.input.RandomAccessInput;
import idem.verifier.input.UnreadableInputError;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An input with a run's results among its files. They stay in the cluster, and only what the wiring reads is fetched. */
public final class ResultsInput implements RandomAccessInput {
    private final FetchedChunks fetched;
    private final RandomAccessInput others;
    private final Map<String, FileContent> results = new TreeMap<>();
    private final List<String> files;

    /** Throws {@link InvalidInputException} if a result has the name of one of the {@code others}. */
    public ResultsInput(ClusterClient client, List<SavedResult> saved, RandomAccessInput others) {
        this(
                client,
                saved.stream().collect(Collectors.toMap(SavedResult::name, result -> result, (_, later) -> later)),
                others);
    }

    /** Does the same, with the name that each result is to have. */
    public ResultsInput(ClusterClient client, Map<String, SavedResult> saved, RandomAccessInput others) {
        fetched = new FetchedChunks(client::fetch);
        this.others = others;
        saved.forEach((name, result) -> results.put(name, contentOf(result)));
        for (String file : others.files()) {
            if (results.containsKey(file)) {
                throw new InvalidInputException(
                        file, "is both a result of the earlier run and a file of the input; remove the file");
            }
        }
        files = Stream.concat(results.keySet().stream(), others.files().stream())
                .sorted()
                .toList();
        Set<String> names = Set.copyOf(files);
        for (String file : files) {
            for (int slash = file.indexOf('/'); slash >= 0; slash = file.indexOf('/', slash + 1)) {
                if (names.contains(file.substring(0, slash))) {
                    throw new InvalidInputException(
                            file.substring(0, slash),
                            "would be both a file and a folder, with the results of the earlier run; rename it in --input");
                }
            }
        }
    }

    @Override
    public List<String> files() {
        return files;
    }

    @Override
    public FileContent open(String file) {
        FileContent result = results.get(file);
        return result != null ? result : others.open(file);
    }

    private FileContent contentOf(SavedResult result) {
        List<BlobRef> chunks = result.pieces();
        return new ChunkedFile(result.sha256(), chunks, (chunk, position, into, offset, length) -> {
            try {
                fetched.read(chunks.get(chunk), position, into, offset, length);
            } catch (ClusterException e) {
                throw new UnreadableInputError(result.name(), e);
            }
        });
    }
}
