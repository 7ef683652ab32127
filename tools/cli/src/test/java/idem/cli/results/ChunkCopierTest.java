package idem.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.client.ClusterException;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChunkCopierTest {
    private static final List<String> WORDS = List.of("one ", "two ", "three ", "four");
    private static final String TEXT = String.join("", WORDS);
    private static final List<BlobRef> CHUNKS = WORDS.stream()
            .map(word -> new BlobRef(Sha256.of(word.getBytes(UTF_8)), word.length(), List.of(0)))
            .toList();
    private static final SavedResult RESULT = SavedResult.of("a/b/c.txt", Sha256.of(TEXT.getBytes(UTF_8)), CHUNKS);

    @TempDir
    Path folder;

    private final Set<String> fetched = ConcurrentHashMap.newKeySet();

    @Test
    void chunksAreFetchedSideBySide() throws IOException {
        var allAsked = new Phaser(WORDS.size());

        ChunkCopier.copy(
                RESULT,
                chunk -> {
                    allAsked.arriveAndAwaitAdvance();
                    return fetch(chunk);
                },
                out());

        assertThat(folder.resolve(RESULT.name())).hasContent(TEXT);
    }

    @Test
    void aDownloadThatBrokeOffGoesOnWhereItWas() throws IOException {
        breakOffAtTheLastChunk();

        ChunkCopier.copy(RESULT, this::fetch, out());

        assertThat(fetched).containsExactly("four");
        assertThat(folder.resolve(RESULT.name())).hasContent(TEXT);
        assertThat(folder.toFile().list()).containsExactly("a");
        assertThat(out().has(RESULT.name())).isTrue();
    }

    @Test
    void aDamagedDraftIsFetchedAgainFromTheDamage() throws IOException {
        breakOffAtTheLastChunk();
        try (Stream<Path> drafts = Files.list(folder)) {
            Files.writeString(drafts.findAny().orElseThrow(), "one twx three and much more");
        }

        ChunkCopier.copy(RESULT, this::fetch, out());

        assertThat(fetched).containsExactlyInAnyOrder("two ", "three ", "four");
        assertThat(folder.resolve(RESULT.name())).hasContent(TEXT);
    }

    @Test
    void chunksThatAreNotTheResultsGiveNoFile() {
        var altered = SavedResult.of(RESULT.name(), RESULT.sha256(), CHUNKS.reversed());

        assertThatThrownBy(() -> ChunkCopier.copy(altered, this::fetch, out())).hasMessageContaining("lack its hash");
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void anotherFileInAResultsFolderIsRefusedAndSoIsALinkInItsPlace(@TempDir Path elsewhere) throws IOException {
        Path inner = Files.createDirectory(folder.resolve("a"));
        Path other = Files.createFile(inner.resolve("notes.txt"));
        assertThatThrownBy(this::out)
                .hasMessageContaining("a/notes.txt is not a result of this run, as far as that has now got")
                .hasMessageNotContaining("remove");

        Files.delete(other);
        Files.createSymbolicLink(inner.resolve("b"), elsewhere);
        assertThatThrownBy(this::out).hasMessageContaining("a/b is not a result of this run");
    }

    @Test
    void aSecondCommandFetchesALargeResultWhileTheFirstIsStuckInIt() throws IOException {
        OutOption second = out();

        ChunkCopier.copy(
                RESULT,
                chunk -> {
                    if (chunk.equals(CHUNKS.getLast())) {
                        assertThatCode(() -> ChunkCopier.copy(RESULT, this::fetch, second))
                                .doesNotThrowAnyException();
                    }
                    return fetch(chunk);
                },
                out());

        assertThat(second.has(RESULT.name())).isTrue();
        assertThat(folder.resolve(RESULT.name())).hasContent(TEXT);
        assertThat(folder.toFile().list()).containsExactly("a");
    }

    @Test
    void aResultThatAnotherCommandHasFetchedSinceThisOneListedThemIsNotForeign() throws IOException {
        OutOption before = outThatListsLate();
        ChunkCopier.copy(RESULT, this::fetch, out());

        before.finish();
        assertThat(outThatListsLate().has(RESULT.name())).isTrue();

        Files.writeString(folder.resolve(RESULT.name()), "other bytes");
        assertThatThrownBy(before::finish).hasMessageContaining("something else has written a/b/c.txt");
    }

    private OutOption outThatListsLate() {
        OutOption out = CommandLine.populateCommand(new OutOption(), "--out", folder.toString());
        out.mayHold(List.of(), () -> List.of(RESULT));
        out.prepare();
        return out;
    }

    private void breakOffAtTheLastChunk() {
        assertThatThrownBy(() -> ChunkCopier.copy(
                        RESULT,
                        chunk -> {
                            if (chunk.equals(CHUNKS.getLast())) {
                                throw new ClusterException("could not fetch it");
                            }
                            return fetch(chunk);
                        },
                        out()))
                .isInstanceOf(ClusterException.class);
        assertThat(folder.resolve(RESULT.name())).doesNotExist();
        fetched.clear();
    }

    private byte[] fetch(BlobRef chunk) {
        String word = WORDS.get(CHUNKS.indexOf(chunk));
        fetched.add(word);
        return word.getBytes(UTF_8);
    }

    private OutOption out() {
        OutOption out = CommandLine.populateCommand(new OutOption(), "--out", folder.toString());
        out.mayHold(List.of(RESULT));
        out.prepare();
        return out;
    }
}
