package idem.cluster.disks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The syncs of the leader's log hang, and the rest of its disk works. */
@EnabledOnOs(OS.LINUX)
public class HungSyncsTest {
    @Test
    void theLeaderIsReplacedAndLaterReturns(@TempDir Path folder) throws Exception {
        Shim.run(folder, HungSyncsTest.class);
    }

    public static void main(String[] arguments) throws Exception {
        var hung = new AtomicReference<FaultyDisk>();
        var mended = new CompletableFuture<Void>();
        try (Site site = new Site(3, (disk, call) -> {
            if (disk.equals(hung.get())
                    && call.kind() == Call.Kind.SYNC
                    && call.path().toString().contains("/log_")) {
                mended.join();
            }
            return 0;
        })) {
            site.found();
            int leader = site.leader();
            hung.set(site.disks.get(leader));
            try {
                Squares.run(site);
                assertThat(site.leader()).isNotEqualTo(leader);
            } finally {
                mended.complete(null);
            }
            site.awaitSettled();
            Squares.assertAllSaved(site);
        }
    }
}
