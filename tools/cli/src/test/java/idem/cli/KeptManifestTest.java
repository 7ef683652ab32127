package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.archive.DraftFile;
import idem.cluster.store.Folders;
import idem.verifier.FolderInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A manifest may be the last copy of a run's record, so no command takes it from the results that it describes. */
@Timeout(240)
class KeptManifestTest extends OnOneNode {
    @Test
    void aRepeatThatFailsLeavesTheManifest() throws IOException {
        node.idem(0, "submit", "hello", "--key=k", "--out", out());
        String whole = Files.readString(manifest());

        node.idem(2, "submit", "ring", "--key=k", "--out", out());

        assertThat(manifest()).hasContent(whole);
    }

    @Test
    void aTopUpThatIsCutShortLeavesTheRunsManifest() throws Exception {
        startEndlessRun();
        node.idem(0, "results", "--out", out());
        String earlier = Files.readString(manifest());
        Folders.delete(out());

        waitUntilAResultIsFetched();

        assertThat(manifest()).hasContent(earlier);
    }

    @Test
    void anotherRunsManifestGoesOnlyWhenAResultComes() throws Exception {
        node.idem(0, "submit", "hello", "--out", out());
        Folders.delete(out());
        node.idem(0, "submit", "rally", "--set=rounds=1000000000", "--detach");

        node.idem(4, "wait", "--timeout=0", "--out", out());
        assertThat(manifest()).exists();

        node.idem(0, "cancel");
        startEndlessRun();
        waitUntilAResultIsFetched();
        assertThat(manifest()).doesNotExist();
    }

    @Test
    void aWholeManifestIsNotReplacedByWhatIsLeftOfIt() throws IOException {
        node.idem(0, "submit", "tally", "--set=reports=3", "--out", out());
        String whole = Files.readString(manifest());
        node.close();
        try (Stream<Path> blobs = Files.walk(folder.resolve("data/blobs"))) {
            for (Path blob : blobs.filter(Files::isRegularFile).toList()) {
                if (!whole.contains("result " + blob.getFileName())) {
                    Files.delete(blob);
                }
            }
        }

        Invocation repeat = node.idem(0, "results", "--data", folder.resolve("data"), "--out", out());

        assertThat(manifest()).hasContent(whole);
        assertThat(repeat.err()).contains("receipt was not found", "records more of this run");
    }

    @Test
    void anAlteredManifestIsReplaced() throws IOException {
        node.idem(0, "submit", "hello", "--out", out());
        String whole = Files.readString(manifest());
        Files.writeString(manifest(), whole.replace("\nreceipt ", "\nresult " + "0".repeat(64) + " more\nreceipt "));

        node.idem(0, "results", "--out", out());

        assertThat(manifest()).hasContent(whole);
    }

    private void startEndlessRun() throws InterruptedException {
        node.idem(
                0,
                "submit",
                "stencil",
                "--set=width=3",
                "--set=height=3",
                "--set=steps=100000000",
                "--set=report_every=100000",
                "--detach");
        while (!node.idem(0, "results", "--json").out().contains("sha256")) {
            Thread.sleep(100);
        }
    }

    private void waitUntilAResultIsFetched() {
        do {
            node.idem(4, "wait", "--timeout=1", "--out", out());
        } while (new FolderInput(out()).files().stream().allMatch(DraftFile::isDraft));
    }

    private Path out() {
        return folder.resolve("out");
    }

    private Path manifest() {
        return folder.resolve("out.manifest");
    }
}
