package idem.verifier.wiring;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.InputFile;
import idem.api.Program;
import idem.api.Wiring;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.input.FileContent;
import idem.verifier.program.CheckedProgram;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** It weighs the heap. */
@Isolated
class ManyGzipFilesTest {
    private static final int FILES = 600;
    private static final int FILE_BYTES = 200 << 10;

    public interface Reader {
        void read(List<InputFile> files);
    }

    public static final class HandsAllOver implements Program {
        @Override
        public void wire(Wiring wiring) {
            List<InputFile> files = new ArrayList<>();
            for (String name : wiring.input().files()) {
                files.add(wiring.input().file(name));
            }
            wiring.create("reader", Reader.class, _ -> {}).read(files);
        }
    }

    @Test
    void smallOnesAreNotAllKeptInTheHeapAndEachHasItsOwnBytes() throws IOException {
        Map<String, byte[]> files = new TreeMap<>();
        for (int file = 0; file < FILES; file++) {
            var zipped = new ByteArrayOutputStream();
            try (var out = new GZIPOutputStream(zipped)) {
                out.write(contentOf(file));
            }
            files.put(file + ".gz", zipped.toByteArray());
        }
        long beforeBytes = liveBytes();

        CheckedProgram program = Verifier.check(ProgramSource.ofClass(HandsAllOver.class), new MemoryInput(files));

        assertThat(liveBytes() - beforeBytes).isLessThan((long) FILES * FILE_BYTES / 2);
        for (int file : List.of(0, 1, FILES / 2, FILES - 1)) {
            FileContent unpacked = program.input().files().get(file + ".gz");
            byte[] content = new byte[(int) unpacked.size()];
            unpacked.read(0, content, 0, content.length);
            assertThat(content).isEqualTo(contentOf(file));
        }
    }

    private static byte[] contentOf(int file) {
        byte[] content = new byte[FILE_BYTES + file];
        Arrays.fill(content, (byte) file);
        return content;
    }

    private static long liveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
