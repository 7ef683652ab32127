package idem.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import idem.api.Input;
import idem.api.InputFile;
import idem.api.Program;
import idem.api.Wiring;
import idem.cluster.input.WiringFiles;
import idem.cluster.transport.Sha256;
import idem.engine.plan.SecondCheck;
import idem.engine.plan.Submission;
import idem.engine.ports.BlobRef;
import idem.engine.ports.ChunkedBlob;
import idem.verifier.FolderInput;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.input.FileContent;
import idem.verifier.input.RunInput;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wires a program anew from what a submission would have stored. */
class WiringUploadTest {
    @TempDir
    Path root;

    private final Map<BlobRef, byte[]> blobs = new HashMap<>();
    private final Map<String, FileContent> sentAhead = new ConcurrentHashMap<>();

    public interface Task {
        void start();
    }

    /** Opens files in every way, and puts what it has read into its object's first state. */
    public static final class Reading implements Program {
        @Override
        public void wire(Wiring wiring) {
            Input input = wiring.input();
            InputFile plain = input.file("handed.bin");
            InputFile zipped = input.file("handed.txt");
            int[] read = {
                input.files().hashCode(),
                Arrays.hashCode(input.bytes("empty")),
                Arrays.hashCode(input.bytes("stored.gz")),
                hashOfEnd(input.file("large.bin")),
                hashOfEnd(plain),
                hashOfEnd(zipped)
            };
            wiring.create("spinner", Task.class, () -> {
                        for (long value = (read[0] + plain.size() + zipped.size()) | 1;
                                value != 0;
                                value = value * 3 | 1) {}
                    })
                    .start();
        }

        private static int hashOfEnd(InputFile file) {
            byte[] end = new byte[(int) Math.min(file.size(), 2 << 20)];
            file.read(file.size() - end.length, end, 0, end.length);
            return Arrays.hashCode(end);
        }
    }

    @Test
    void aSecondWiringReadsWhatTheFirstDid() throws IOException {
        CheckedProgram first = check(ChunkedBlob.CHUNK_BYTES + 1000);

        CheckedProgram second = wireAgain(first);

        assertThat(Submission.inShards(second, 1).packs())
                .containsExactlyElementsOf(Submission.inShards(first, 1).packs());
        assertThat(new WiringUpload(first).size())
                .as("the bytes that are joined")
                .isLessThan(100);
        assertThat(sentAhead.get("large.bin"))
                .isNotNull()
                .isSameAs(new WiringUpload(first).asInput().files().get("large.bin"));
    }

    /** A node must wire a run again when the run moves to another build. */
    @Test
    void aRunCanBeWiredAgainHoweverMuchItsWiringRead() throws IOException {
        CheckedProgram first = check(256 << 20);

        assertThatCode(() -> wireAgain(first)).doesNotThrowAnyException();
    }

    @Test
    void aFileThatIsOnlyNamedAsGzipIsLeftForTheWiringToOpenOrNot() {
        var upload = new WiringUpload(MemoryInput.ofText(Map.of("claims.csv", "loss\n1\n", "rejected.csv.gz", "no")));

        assertThat(upload.forObjects().files()).containsOnlyKeys("claims.csv");
        assertThat(WiringFiles.CODEC.decode(upload.list(new TreeMap<>())).names())
                .contains("rejected.csv.gz");
        assertThat(upload.size()).isEqualTo(2);
    }

    private CheckedProgram wireAgain(CheckedProgram program) {
        var upload = new WiringUpload(program);
        SortedMap<String, List<BlobRef>> stored = new TreeMap<>();
        for (RunInput input : List.of(program.input(), upload.asInput())) {
            input.files().forEach((name, file) -> stored.put(name, store(file)));
        }
        return Verifier.check(
                ProgramSource.of(SecondCheck.decode(SecondCheck.encode(program.originals()))),
                WiringFiles.CODEC.decode(upload.list(stored)).open(blob -> Objects.requireNonNull(blobs.get(blob))));
    }

    private List<BlobRef> store(FileContent file) {
        List<BlobRef> chunks = new ArrayList<>();
        for (long start = 0; start < file.size(); start += ChunkedBlob.CHUNK_BYTES) {
            byte[] bytes = file.read(start, (int) Math.min(ChunkedBlob.CHUNK_BYTES, file.size() - start));
            chunks.add(new BlobRef(Sha256.of(bytes), bytes.length, List.of()));
            blobs.put(chunks.getLast(), bytes);
        }
        return chunks;
    }

    private CheckedProgram check(long largeBytes) throws IOException {
        Path input = Files.createDirectory(root.resolve("input"));
        Files.writeString(input.resolve("handed.bin"), "one".repeat(100));
        Files.writeString(input.resolve("unread"), "two".repeat(100));
        Files.createFile(input.resolve("empty"));
        for (String name : List.of("handed.txt.gz", "stored.gz")) {
            try (var out = new GZIPOutputStream(Files.newOutputStream(input.resolve(name)))) {
                out.write(name.getBytes(StandardCharsets.UTF_8));
            }
        }
        try (var large = new RandomAccessFile(input.resolve("large.bin").toFile(), "rw")) {
            large.seek(largeBytes - Long.BYTES);
            large.writeLong(largeBytes);
        }
        ProgramSource source = ProgramSource.ofClass(Reading.class);
        source.whenFileIsKept(kept -> sentAhead.putAll(kept.files()));
        return Verifier.check(source, new FolderInput(input));
    }
}
