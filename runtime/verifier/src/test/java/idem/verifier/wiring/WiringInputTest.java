package idem.verifier.wiring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Input;
import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.Program;
import idem.api.Split;
import idem.api.Table;
import idem.api.Wiring;
import idem.verifier.FolderInput;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.input.FileContent;
import idem.verifier.input.RandomAccessInput;
import idem.verifier.program.CheckedProgram;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WiringInputTest {
    public interface Reader {
        void read(List<Split> splits);
    }

    public static final class HandsOverTwo implements Program {
        @Override
        public void wire(Wiring wiring) {
            Table.open(wiring.input(), "read.csv").next();
            Table kept = Table.open(wiring.input(), "kept.csv");
            wiring.create("reader", Reader.class, _ -> kept.next())
                    .read(Table.splits(wiring.input().file("sent.csv"), 1));
        }
    }

    public static final class KeepsData implements Program {
        @Override
        public void wire(Wiring wiring) {
            InputFile file = wiring.input().file("data");
            for (int at = 0; at < 20; at++) {
                try {
                    file.read(at, 1);
                } catch (RuntimeException | Error _) {
                    return;
                }
            }
            wiring.create("reader", Reader.class, _ -> file.read(0, 1));
        }
    }

    public static final class ReadsForEver implements Program {
        @Override
        public void wire(Wiring wiring) {
            while (true) {
                wiring.input().file("data").read(0, 1);
            }
        }
    }

    @Test
    void aRunGetsOnlyTheFilesThatObjectsKeepOrAreSent() {
        String table = "n\n1\n";
        Input input =
                MemoryInput.ofText(Map.of("read.csv", table, "kept.csv", table, "sent.csv", table, "other.csv", table));
        assertThat(check(HandsOverTwo.class, input).input().files()).containsOnlyKeys("kept.csv", "sent.csv");
    }

    @Test
    void objectsGetAGzipFileUnpacked() throws IOException {
        byte[] content = new byte[1_000_003];
        new Random(1).nextBytes(content);
        var zipped = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(zipped)) {
            out.write(content);
        }
        CheckedProgram program = check(KeepsData.class, new MemoryInput(Map.of("data.gz", zipped.toByteArray())));
        assertThat(program.input().files().get("data.gz").sha256())
                .isEqualTo(FileContent.of(content).sha256());
    }

    @Test
    void aFileThatChangesIsRefusedWhateverTheWiringCatches(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("data"), "a".repeat(20));
        FolderInput input = new FolderInput(folder);
        var _ = input.open("data").sha256();
        Files.writeString(folder.resolve("data"), "a".repeat(19) + "b");

        assertThatThrownBy(() -> check(KeepsData.class, input))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith("data: changed while it was in use");
    }

    @Test
    void gettingThroughTheInputDoesNotCountTowardsTheTimeLimit() {
        Duration limit = Duration.ofSeconds(8);
        var program =
                Verifier.check(ProgramSource.ofClass(KeepsData.class), new SlowInput(() -> limit.dividedBy(16)), limit);
        assertThat(program.objects()).hasSize(1);
    }

    @Test
    void norDoesOneReadThatTakesLongerThanTheLimit() {
        var isFirst = new AtomicBoolean(true);
        var input = new SlowInput(() -> Duration.ofSeconds(isFirst.getAndSet(false) ? 15 : 0));
        var program = Verifier.check(ProgramSource.ofClass(KeepsData.class), input, Duration.ofSeconds(12));
        assertThat(program.objects()).hasSize(1);
    }

    @Test
    void readingItAgainAndAgainDoes() {
        Input input = MemoryInput.ofText(Map.of("data", "abc"));
        assertThatThrownBy(
                        () -> Verifier.check(ProgramSource.ofClass(ReadsForEver.class), input, Duration.ofSeconds(2)))
                .hasMessageContaining("did not finish in 2 s");
    }

    private static CheckedProgram check(Class<? extends Program> program, Input input) {
        return Verifier.check(ProgramSource.ofClass(program), input);
    }

    private record SlowInput(Supplier<Duration> perRead) implements RandomAccessInput, FileContent {
        @Override
        public List<String> files() {
            return List.of("data");
        }

        @Override
        public FileContent open(String file) {
            return this;
        }

        @Override
        public long size() {
            return 20;
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) {
            LockSupport.parkNanos(perRead.get().toNanos());
        }
    }
}
