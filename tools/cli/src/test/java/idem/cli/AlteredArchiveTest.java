package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.archive.ArchiveOption;
import idem.cli.archive.ArchivedRun;
import idem.cluster.store.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive describes a run three times: in its index, its manifest and its list of results. They must agree. */
@Timeout(170)
class AlteredArchiveTest {
    @TempDir
    Path folder;

    @Test
    void aResultThatWasOverwrittenWithItsSizeAndTimeKeptIsArchivedAgain() throws IOException {
        Path archive = Files.createDirectory(folder.resolve("archive"));
        try (var node = new OneNode(folder)) {
            node.idem(0, "submit", "hello", "--archive", archive);
            Path result = archive.resolve("runs/"
                    + ArchiveOption.open(archive.toString()).runs().getFirst().identity() + "/results/hello.txt");
            byte[] sound = Files.readAllBytes(result);
            FileTime written = Files.getLastModifiedTime(result);
            Files.setLastModifiedTime(Files.write(result, new byte[sound.length]), written);

            node.idem(0, "archive", "--archive", archive);

            assertThat(result).hasBinaryContent(sound);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"another run's record", "a shorter list", "a larger count"})
    void aRunIsNeitherVerifiedNorFetchedWith(String alteration) throws IOException {
        Path archive = Files.createDirectory(folder.resolve("archive"));
        try (var node = new OneNode(folder)) {
            node.idem(0, "submit", "tally", "--set=requests=100", "--set=senders=4", "--archive", archive);
            node.idem(0, "submit", "tally", "--set=requests=200", "--set=senders=4", "--archive", archive);
        }
        List<String> identities = ArchiveOption.open(archive.toString()).runs().stream()
                .sorted(Comparator.comparingLong(ArchivedRun::run))
                .map(ArchivedRun::identity)
                .toList();
        Path first = archive.resolve("runs/" + identities.getFirst());
        Path entry = archive.resolve("index/" + identities.getFirst() + ".json");
        assertThat(Invocation.of("verify", 1, "--archive", archive).exitCode()).isZero();

        switch (alteration) {
            case "a shorter list" -> Files.writeString(first.resolve("results.json"), "[]");
            case "a larger count" ->
                Files.writeString(entry, Files.readString(entry).replace("\"results\":", "\"results\":1"));
            default -> {
                Folders.delete(first);
                Files.move(archive.resolve("runs/" + identities.getLast()), first);
            }
        }

        assertThat(List.of("verify", "results")).allSatisfy(command -> {
            Invocation refused = Invocation.of(command, 1, "--archive", archive);
            assertThat(refused.exitCode()).isOne();
            assertThat(refused.err()).contains("restore it from another copy");
        });
        var damaged = ArchiveOption.open(archive.toString());
        assertThat(damaged.manifestIfWhole(damaged.find(identities.getFirst()).orElseThrow()))
                .isEmpty();
    }
}
