package idem.cluster.disks;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The syncs of a vote take longer than the usual timeouts of an election, while the network is quick. */
@EnabledOnOs(OS.LINUX)
public class SlowVotesTest {
    private static final long SYNC_MS = 300;

    @Test
    void aLeaderIsElectedAtTheFoundingAndAfterAPowerCut(@TempDir Path folder) throws Exception {
        Shim.run(folder, SlowVotesTest.class);
    }

    public static void main(String[] arguments) throws Exception {
        try (Site site = new Site(3, SlowVotesTest::delay)) {
            site.found();
            Squares.run(site);
            Stage.RESTART.play(site);
            Squares.assertAllSaved(site);
        }
    }

    private static int delay(FaultyDisk disk, Call call) {
        if (call.kind() == Call.Kind.SYNC && disk.kindOf(call.path()).matches(".*/(vote|vote.mirror|raft-meta.*)")) {
            // An interrupt does not cut a sync short.
            new CompletableFuture<Void>()
                    .completeOnTimeout(null, SYNC_MS, TimeUnit.MILLISECONDS)
                    .join();
        }
        return 0;
    }
}
