package idem.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import idem.cluster.store.BlobTable;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BlobTrackerTest {
    private final Random random = new Random(1);

    @Test
    void theTableIsWhatAWholePassGivesWhicheverVersionsItIsShown() {
        for (int history = 0; history < 50; history++) {
            var tracker = new BlobTracker();
            List<Ledger> versions = new ArrayList<>(List.of(Ledger.EMPTY));
            for (int step = 0; step < 150; step++) {
                versions.add(versions.getLast().apply(anyEntry(step, versions.getLast())));
                Ledger shown =
                        random.nextBoolean() ? versions.getLast() : versions.get(random.nextInt(versions.size()));

                BlobTable table = tracker.of(shown);

                assertThat(holders(shown.durableBlobs().stream()))
                        .isEqualTo(holders(table.hashes().stream().map(table::find)))
                        .isEqualTo(holders(table.groups().stream().flatMap(BlobTable.Group::blobs)));
                assertThat(table.groups()).allSatisfy(group -> {
                    assertThat(holders(group.blobs()).values()).containsOnly(Set.copyOf(group.holders()));
                    assertThat(group.bytes())
                            .isEqualTo(group.blobs().mapToLong(BlobRef::size).sum());
                });
            }
        }
    }

    @Test
    void aStoppedRunsResultsCostNothingOnceTheyHaveBeenSeen() {
        List<SavedResult> results = IntStream.range(0, 50_000)
                .mapToObj(n -> new SavedResult("r" + n, new BlobRef("hash" + n, 1, List.of(0, 1, 2))))
                .toList();
        Ledger old = Ledger.EMPTY.apply(
                new Entry.Submit("old", Origin.UNKNOWN, RunState.stopped(Phase.CANCELLED, results, null, "")));
        Ledger next = old.apply(new Entry.Submit("new", Origin.UNKNOWN, RunState.submitted(anyBlob(), List.of(), 1)));
        var tracker = new BlobTracker();
        var feed = new IndexFeed();
        Map<String, IndexedRun> listed = new HashMap<>();
        var held = new IndexOutline(listed, Set.of(), 0, 0);
        for (int page = 0; page < results.size() / IndexUpdate.MOST_RESULTS; page++) {
            listed.put(
                    "old",
                    new IndexedRun(feed.answer(held, old).updates().getFirst().to(), 0));
        }
        assertThat(tracker.of(old).groups()).hasSize(1);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        BlobTable table = tracker.of(next);
        List<IndexUpdate> updates = feed.answer(held, next).updates();
        long bytes = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(bytes).isLessThan(results.size());
        assertThat(table.hashes().size()).isEqualTo(next.durableBlobs().size());
        assertThat(updates).map(update -> update.listing().identity()).containsExactly("new");
    }

    private Entry anyEntry(int step, Ledger ledger) {
        long run = ledger.lastRun() - random.nextInt(3);
        return switch (random.nextInt(8)) {
            case 0 ->
                new Entry.Submit(
                        "run-" + step,
                        new Origin("p", anyBlob(), "", anyBlob(), "25", "", 0),
                        RunState.submitted(anyBlob(), List.of(anyBlob()), 1));
            case 1 -> new Entry.Advance(run, new RunCommand.Cancel());
            case 2 -> new Entry.Advance(run, new RunCommand.Keep(List.of(anyBlob(), anyBlob())));
            case 3 -> new Entry.Move(anyBlob().sha256(), anyBlob().holders());
            case 4 -> new Entry.Trim(random.nextInt(5), Set.of(anyBlob().sha256()));
            default -> {
                List<BlobRef> chunks = Stream.generate(this::anyBlob)
                        .limit(random.nextInt(1, 4))
                        .toList();
                yield new Entry.Advance(
                        run,
                        new RunCommand.Save(0, 0, List.of(SavedResult.of("r" + step, "whole", chunks)), List.of()));
            }
        };
    }

    private BlobRef anyBlob() {
        int content = random.nextInt(40);
        return new BlobRef(
                "hash" + content,
                content,
                random.ints(3, 0, 5).distinct().boxed().toList());
    }

    private static Map<String, Set<Integer>> holders(Stream<BlobRef> blobs) {
        return blobs.collect(Collectors.toMap(BlobRef::sha256, blob -> Set.copyOf(blob.holders())));
    }
}
