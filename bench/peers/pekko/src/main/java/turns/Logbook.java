package turns;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;

/** Writes a checksum ten times in the course of some rounds. */
final class Logbook {
    final CountDownLatch finished = new CountDownLatch(1);
    private final Path folder;
    private final long rounds;

    Logbook(Path folder, long rounds) {
        this.folder = folder;
        this.rounds = rounds;
    }

    /** Says whether another round follows. */
    boolean note(long round, long checksum) throws IOException {
        if (round == rounds || round % ((rounds + 9) / 10) == 0) {
            Files.writeString(folder.resolve(String.format(Locale.ROOT, "round-%012d.txt", round)), checksum + "\n");
        }
        if (round == rounds) finished.countDown();
        return round < rounds;
    }
}
