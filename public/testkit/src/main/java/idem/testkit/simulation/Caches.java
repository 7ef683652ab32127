package idem.testkit.simulation;

import idem.engine.ports.CacheDisk;
import idem.engine.reuse.CacheSettings;
import idem.engine.reuse.Tally;
import idem.engine.reuse.TaskCache;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The remembered tasks on each simulated machine, as one run sees them. It reuses all that the runs before it have left. */
final class Caches {
    final Tally tally = new Tally();

    /** Null unless the runs skip unchanged objects too. */
    @Nullable
    Records records;

    private final CacheSettings settings;
    private final Dice dice;
    private final int run;

    /** By the machine's index, and then by name. */
    private final Map<Integer, Map<String, byte[]>> disks;

    /** Makes empty disks, on which every task is worth remembering. */
    Caches(long seed) {
        this(seed, 1 << 24);
    }

    /** Takes how much of each heap the index and the tapes may have. */
    Caches(long seed, long roomBytes) {
        this(new CacheSettings("a build", true, false, 0, 0, roomBytes), new Dice(seed), 0, new TreeMap<>());
    }

    private Caches(CacheSettings settings, Dice dice, int run, Map<Integer, Map<String, byte[]>> disks) {
        this.settings = settings;
        this.dice = dice;
        this.run = run;
        this.disks = disks;
    }

    /** Has this run and the later ones skip unchanged objects too. With no {@code pooledBytes}, few objects have tapes. */
    Caches skipping(long pooledBytes) {
        records = new Records(pooledBytes, 0, null);
        return this;
    }

    /** Returns a copy of the disks for the next run. */
    Caches next() {
        return next(settings.build(), 0);
    }

    Caches next(String build, int recheckGap) {
        Map<Integer, Map<String, byte[]>> copy = new TreeMap<>();
        disks.forEach((machine, files) -> copy.put(machine, new TreeMap<>(files)));
        var next = new Caches(
                new CacheSettings(build, true, true, recheckGap, 0, settings.indexBytes()),
                new Dice(dice.anyLong()),
                run + 1,
                copy);
        next.records = records == null ? null : records.next(build.equals(settings.build()), recheckGap);
        return next;
    }

    /** Changes each file. */
    Caches change(UnaryOperator<byte[]> damage) {
        disks.values().forEach(files -> files.replaceAll((_, content) -> damage.apply(content.clone())));
        return this;
    }

    /** Loses some files, cuts others short, and flips bits in yet others. */
    Caches spoilSome() {
        return change(content -> {
            if (content.length == 0 || !dice.oneIn(3)) {
                return content;
            } else if (dice.oneIn(2)) {
                return Arrays.copyOf(content, dice.oneIn(2) ? 0 : dice.between(0, content.length));
            }
            for (int left = dice.between(1, 8); left > 0; left--) {
                content[dice.between(0, content.length - 1)] ^= (byte) (1 << dice.between(0, 7));
            }
            return content;
        });
    }

    TaskCache open(Node node) {
        return new TaskCache(node.number, node, node::liveNodes, new OnMachine(node), settings, tally, dice.anyLong());
    }

    private final class OnMachine implements CacheDisk, CacheDisk.Bases {
        private final Node node;
        private final Map<String, byte[]> files;

        OnMachine(Node node) {
            this.node = node;
            files = disks.computeIfAbsent(node.machine.index, _ -> new TreeMap<>());
        }

        @Override
        public void add(String name, byte[] content) {
            files.put(run + "/" + name, content);
        }

        @Override
        public <T> CompletableFuture<T> read(Function<Bases, T> job) {
            var result = new CompletableFuture<T>();
            node.post(dice.upTo(5 * Timeline.MS), () -> result.complete(job.apply(this)));
            return result;
        }

        @Override
        public List<String> files() {
            return files.keySet().stream()
                    .filter(file -> !file.startsWith(run + "/"))
                    .toList();
        }

        @Override
        public byte[] read(String file, long position, int length) {
            byte[] content = files.getOrDefault(file, new byte[0]);
            return Arrays.copyOfRange(content, (int) Math.min(position, content.length), (int)
                    Math.min(position + length, content.length));
        }
    }
}
