package idem.cli.results;

import idem.engine.run.SavedResult;
import idem.verifier.program.WiredPublisher;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The results that a run has saved, by which its files are told from others. Another command may have fetched further into the same
 * place, so a name is foreign only if a list that was made after its file was seen lacks it.
 */
final class KnownResults {
    private final Supplier<List<SavedResult>> lister;
    private final Map<String, SavedResult> byName = new HashMap<>();
    private final Set<String> folders = new HashSet<>();

    KnownResults(List<SavedResult> listed, Supplier<List<SavedResult>> lister) {
        this.lister = lister;
        add(listed);
    }

    /** Lists the folders that some results need, each with its closing slash. The outermost is the empty string. */
    static Set<String> foldersOf(Collection<String> results) {
        Set<String> needed = new HashSet<>(Set.of(""));
        for (String name : results.stream().filter(WiredPublisher::isResultName).toList()) {
            for (int slash = name.indexOf('/'); slash >= 0; slash = name.indexOf('/', slash + 1)) {
                needed.add(name.substring(0, slash + 1));
            }
        }
        return needed;
    }

    Optional<SavedResult> find(String name) {
        if (!byName.containsKey(name)) {
            add(lister.get());
        }
        return Optional.ofNullable(byName.get(name));
    }

    /** Takes a name with its closing slash. */
    boolean needFolder(String name) {
        if (!folders.contains(name)) {
            add(lister.get());
        }
        return folders.contains(name);
    }

    boolean isEmpty() {
        return byName.isEmpty();
    }

    /** A restored cluster may have forgotten a result, whose only copy the file then is. */
    String objectionTo(String name) {
        return " is not a result of this run" + (byName.containsKey(name) ? "" : ", as far as that has now got");
    }

    private void add(List<SavedResult> listed) {
        listed.forEach(result -> byName.put(result.name(), result));
        folders.addAll(foldersOf(byName.keySet()));
    }
}
