package idem.engine.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SpoolTest {
    @Test
    void whatIsKeptSurvivesTheReuseOfWhatWasDropped() {
        var random = new Random(1);
        var slabs = new Slabs();
        List<Spool> spools = List.of(new Spool(slabs), new Spool(slabs));
        List<TreeMap<Long, byte[]>> logs = List.of(new TreeMap<>(), new TreeMap<>());
        for (int step = 0; step < 1000; step++) {
            Spool spool = spools.get(step % 2);
            TreeMap<Long, byte[]> log = logs.get(step % 2);
            byte[] packet = new byte[(1 + random.nextInt(9)) * Slabs.BYTES / 4];
            random.nextBytes(packet);
            log.put(spool.append(packet), packet);
            while (!log.isEmpty() && random.nextInt(5) < 3) {
                log.pollFirstEntry();
            }
            spool.dropBefore(log.isEmpty() ? Long.MAX_VALUE : log.firstKey());
            if (step % 50 == 0) {
                slabs.dropIdle();
            }

            log.forEach((position, kept) ->
                    assertThat(spool.read(position, kept.length)).isEqualTo(kept));
        }
    }
}
