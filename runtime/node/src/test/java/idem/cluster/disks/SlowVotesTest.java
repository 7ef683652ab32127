package idem.cluster.disks;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The syncs of a vote take longer than the usual timeouts of an election, while the network is quick. */
@EnabledOnOs(OS.LINUX)
public class SlowVotesTest {
    private static final long SYNC_MS = 300;
    private static final long SLOWER_SYNC_MS = 800;

    @Test
    void aLeaderIsElectedAtTheFoundingAndAfterAPowerCut(@TempDir Path folder) throws Exception {
        Shim.run(folder, SlowVotesTest.class);
    }

    @Test
    void soIsOneWhoseVotesTakeLongerThanAnyOtherCallMay(@TempDir Path folder) throws Exception {
        Shim.run(folder, Slower.class);
    }

    /** The disks become slow only after the founding, which saves time. */
    public static final class Slower {
        private Slower() {}

        public static void main(String[] arguments) throws Exception {
            var syncMs = new AtomicLong();
            try (Site site = new Site(3, (disk, call) -> delay(disk, call, syncMs.get()))) {
                site.found();
                Squares.run(site);
                syncMs.set(SLOWER_SYNC_MS);
                Stage.RESTART.play(site);
                Squares.assertAllSaved(site);
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        try (Site site = new Site(3, (disk, call) -> delay(disk, call, SYNC_MS))) {
            site.found();
            Squares.run(site);
            Stage.RESTART.play(site);
            Squares.assertAllSaved(site);
        }
    }

    private static int delay(FaultyDisk disk, Call call, long syncMs) {
        if (call.kind() == Call.Kind.SYNC && disk.kindOf(call.path()).matches(".*/(vote|vote.mirror|raft-meta.*)")) {
            // An interrupt does not cut a sync short.
            new CompletableFuture<Void>()
                    .completeOnTimeout(null, syncMs, TimeUnit.MILLISECONDS)
                    .join();
        }
        return 0;
    }
}
