package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.plan.LoadedProgram;
import idem.engine.run.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shards whose initial state is cut into several packs, which arrive in any order. */
class LargeStartTest {
    private static final Workload LOOKUPS = Workload.sized(Lookups.class);
    private static final Workload TABLES = Workload.sized(Tables.class);

    @Test
    void aShardStartsFromItsPacksAgainWhenItsCheckpointsAreLost() {
        var script = new Script(TABLES, 3, 3);
        LoadedProgram program = script.cluster.layout.loadedOn(0);
        assertThat(program.packsOf(program.shardOf(0), script.state().packs())).hasSize(Tables.MIB_EACH);
        script.runUntil(() -> script.state().committedEpoch() > 0);
        long started = script.count("shards_started");
        script.cluster.storage.destroyCheckpoints();
        script.cluster.machines.forEach(script::restart);

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
        assertThat(script.count("shards_started")).isGreaterThanOrEqualTo(2 * started);
    }

    @Test
    void randomSchedulesKeepEveryPromise() {
        assertThat(Campaign.run(TABLES.subject(), 0, 20, 2).failures()).isEmpty();
    }

    @Test
    void whatTheWiringMadeAndNothingHasChangedIsNeverStoredAgain() {
        var script = new Script(LOOKUPS, 4, 2);
        script.runUntil(() -> script.state().committedEpoch() > 0);
        script.cluster.crash(script.machineOf("table-0"));

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.count("shards_restored")).isPositive();
        assertThat(script.count("checkpoint_image_bytes")).isLessThan(Lookups.WORDS * Long.BYTES / 4);
    }

    @Test
    void randomSchedulesRestoreCheckpointsThatBuildOnTheWiringsImage() {
        Campaign campaign = Campaign.run(LOOKUPS.subject(), 0, Integer.getInteger("idem.schedules", 30), 2);
        assertThat(campaign.failures()).isEmpty();
        assertThat(campaign.coverage().of("shards restored from a checkpoint")).isGreaterThan(30);
    }

    /** Two constant tables, which look each other's answers up. */
    public static final class Lookups implements Program {
        static final int WORDS = 40_000;

        public interface Table {
            void find(long key, int left);
        }

        @Override
        public void wire(Wiring wiring) {
            List<Table> tables =
                    List.of(wiring.declare("table-0", Table.class), wiring.declare("table-1", Table.class));
            for (int table = 0; table < 2; table++) {
                long[] words = new long[WORDS];
                for (int i = 0; i < WORDS; i++) {
                    words[i] = (2L * i + table + 1) * 0x9E3779B97F4A7C15L;
                }
                wiring.define(
                        tables.get(table),
                        new Words(wiring.publisher("found-" + table), words, table, tables.get(1 - table)));
            }
            tables.getFirst().find(1, 2_000);
        }

        private record Words(Publisher results, long[] words, int id, Table other) implements Table {
            @Override
            public void find(long key, int left) {
                if (left == 0) {
                    results.publish("found-" + id, Long.toString(key));
                } else {
                    other.find(key + words[Math.floorMod(key, WORDS)], left - 1);
                }
            }
        }
    }

    /** Two tables of noise that the wiring makes, each of which publishes a hash of its words in their order. */
    public static final class Tables implements Program {
        static final int MIB_EACH = 3;

        public interface Table {
            void hash();
        }

        @Override
        public void wire(Wiring wiring) {
            long noise = 1;
            for (int table = 0; table < 2; table++) {
                long[] words = new long[(MIB_EACH << 17) + 1_000];
                for (int i = 0; i < words.length; i++) {
                    noise = noise * 6364136223846793005L + 1;
                    words[i] = noise;
                }
                String name = "table-" + table;
                wiring.create(name, Table.class, new Words(wiring.publisher(name), name, words))
                        .hash();
            }
        }

        private record Words(Publisher results, String name, long[] words) implements Table {
            @Override
            public void hash() {
                long hash = 0;
                for (long word : words) {
                    hash = 31 * hash + word;
                }
                results.publish(name, Long.toString(hash));
            }
        }
    }
}
