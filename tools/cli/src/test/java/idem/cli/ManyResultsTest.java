package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.store.DurableFiles;
import idem.cluster.store.Folders;
import idem.cluster.transport.ClusterConfig;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The program of {@code bench/many-results}, whose results are in packs, by every way in which results are read or kept. */
class ManyResultsTest extends ArchivedClusterFixture {
    private static final int RESULTS = 1_500;

    private Path jar = Path.of("");

    @BeforeEach
    void compile() throws IOException {
        Path classes = Files.createDirectory(folder.resolve("classes"));
        String source = "../../bench/many-results/Notes.java";
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-d", classes.toString(), source))
                .isZero();
        jar = folder.resolve("notes.jar");
        Jars.pack(classes, "", jar);
    }

    @Test
    void theyAreFetchedArchivedReadOfflineTakenAsInputAndDeleted() throws Exception {
        found(1, archive());
        SortedMap<String, String> expected = submit();
        List<String> packs = packs();
        assertThat(packs).hasSizeBetween(2, RESULTS / 20);

        idem(0, "results", 1, "--archive", archive(), "--out", folder.resolve("archived"));
        Invocation.of("results", "--data", data(0), "--out", folder.resolve("offline"));
        idem(0, "submit", "hello", "--input-from=1", "--out", folder.resolve("next"));

        assertThat(hashes("archived")).isEqualTo(expected);
        assertThat(hashes("offline")).isEqualTo(expected);
        assertThat(folder.resolve("next.manifest")).content().contains(expected.values());

        idem(0, "delete", 1);
        while (packs.stream().anyMatch(copies(0)::mayHave)) {
            Thread.sleep(200);
        }
    }

    @Test
    void aRecoveryFindsThemOnTheOneDiskThatIsLeftAndNamesThoseOfARottenPack() throws Exception {
        found(3, archive());
        SortedMap<String, String> expected = submit();
        List<String> packs = packs();
        while (!packs.stream().allMatch(copies(2)::mayHave)) {
            Thread.sleep(200);
        }
        stopNodes();
        Folders.delete(data(0));
        Folders.delete(data(1));
        Files.writeString(copies(2).pathOf(packs.getLast()), "rotten");

        Invocation offline = Invocation.of("results", "--data", data(2), "--out", folder.resolve("offline"));
        assertThat(offline.exitCode()).isOne();
        assertThat(hashes("offline")).isNotEmpty().hasSizeLessThan(RESULTS);
        assertThat(expected).containsAllEntriesOf(hashes("offline"));

        start(2);
        List<?> founders = ClusterConfig.load(cluster()).founders();
        assertThat(idem(0, "cluster", "recover", "--destroyed", founders.get(0), "--destroyed", founders.get(1)))
                .contains("saved, but on none of these disks");
        assertThat(idem(1, "results", 1, "--out", folder.resolve("again"))).contains("has " + RESULTS + " results");
        assertThat(hashes("again")).isEqualTo(hashes("offline"));
    }

    private SortedMap<String, String> submit() {
        idem(0, "submit", jar, "--set", "results=" + RESULTS, "--out", folder.resolve("first"));
        assertThat(hashes("first")).hasSize(RESULTS);
        assertThat(folder.resolve("first/note-1234.txt")).hasContent("1234 of " + RESULTS);
        return hashes("first");
    }

    private List<String> packs() throws IOException {
        try (var client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            return client.results(1).stream()
                    .filter(SavedResult::isPacked)
                    .map(result -> result.firstChunk().sha256())
                    .distinct()
                    .toList();
        }
    }

    private Path data(int node) {
        return machines().resolve("data" + node);
    }

    private DurableFiles copies(int node) {
        return new DurableFiles(data(node).resolve("blobs"));
    }
}
