package idem.cluster.disks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The syncs of one follower's blobs hang, and the rest of its disk works. */
@EnabledOnOs(OS.LINUX)
public class HungBlobSyncsTest {
    private static final String UNNOTICED = "it hung unnoticed";

    /** Twice what a disk's probe is given. */
    private static final Duration TIME_TO_NOTICE = Duration.ofSeconds(10);

    @Test
    void itsNodeNoLongerCountsAsLive(@TempDir Path folder) throws Exception {
        assertThat(Shim.run(folder, HungBlobSyncsTest.class)).doesNotContain(UNNOTICED);
    }

    public static void main(String[] arguments) throws Exception {
        var victim = new AtomicReference<FaultyDisk>();
        var hanging = new AtomicBoolean();
        var mended = new CompletableFuture<Void>();
        try (Site site = new Site(3, (disk, call) -> {
            if (disk.equals(victim.get())
                    && call.kind() == Call.Kind.SYNC
                    && call.path().toString().contains("/blobs/")) {
                hanging.set(true);
                mended.join();
            }
            return 0;
        })) {
            site.found();
            victim.set(site.disks.get((site.leader() + 1) % 3));
            try {
                Squares.run(site);
                Thread.sleep(TIME_TO_NOTICE);
                if (hanging.get() && site.status().live().size() == 3) {
                    System.out.println(UNNOTICED);
                }
            } finally {
                mended.complete(null);
            }
        }
    }
}
