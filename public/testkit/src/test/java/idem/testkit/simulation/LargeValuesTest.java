package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.wire.PacketKind;
import idem.examples.common.Scramble;
import idem.examples.fanout.Fanout;
import idem.examples.scenarios.Scenarios;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Futures whose values are too large to travel in the batches that mention them. */
class LargeValuesTest {
    private static final int VALUE_BYTES = 400_000;
    private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

    @Test
    void aFilledValueGoesOnlyToTheNodeThatReadsIt() {
        var script = new Script(filledFanout(1), 12, 24);

        assertThat(script.finish().violations()).isEmpty();
        // The other node is the caller's, which gets the reply.
        assertThat(script.cluster.nodes)
                .filteredOn(node -> node.bytesFromOthers >= VALUE_BYTES)
                .hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void aFilledValueComesOnceToEachNodeAndIsInFewCheckpoints() {
        var script = new Script(filledFanout(120), 12, 24);

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.count("future_values_received")).isGreaterThan(8);
        assertThat(script.cluster.nodes).allMatch(node -> node.bytesFromOthers < 2 * VALUE_BYTES);
        assertThat(script.count("checkpoint_image_bytes")).isLessThan(4L * VALUE_BYTES);
    }

    @Test
    void aFilledValueIsStoredOnceHoweverManyEpochsItLastsFor() {
        var script = new Script(Workload.sized(Keepsake.class), 4, 8);
        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().committedEpoch()).isGreaterThan(5);
        assertThat(script.count("checkpoint_image_bytes")).isBetween((long) VALUE_BYTES, 3L * VALUE_BYTES / 2);
    }

    @Test
    void aFilledValueOutlivesTheNodeOfItsCaller() {
        var script = new Script(filledFanout(120), 12, 24);
        script.runUntil(() -> script.count("future_values_received") > 0);
        script.cluster.crash(script.machineOf("origin"));

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().recoveries()).isPositive();
    }

    @Test
    void valuesThatAllTheirReadersAreDoneWithAreNotStored() {
        int days = 40;
        var script = new Script(
                Workload.sized(
                        Scenarios.class, "markets=1", "portfolios=3", "instruments=50", "paths=250", "days=" + days),
                3,
                6);

        assertThat(script.finish().violations()).isEmpty();
        long madeBytes = days * 50L * 250 * Double.BYTES;
        assertThat(script.count("checkpoint_image_bytes")).isLessThan(madeBytes / 2);
    }

    @Test
    void aNodeCountsTheValuesOfItsOwnFuturesOnlyOnce() {
        var script = new Script(
                Workload.sized(Scenarios.class, "markets=1", "portfolios=3", "instruments=50", "paths=250", "days=10"),
                1,
                5);

        assertThat(script.finish().violations()).isEmpty();
        // The replies are in a log as well.
        long madeBytes = 10 * 50L * 250 * Double.BYTES;
        assertThat(script.count("peak_backlog_bytes")).isLessThan(5 * madeBytes / 2);
    }

    @Test
    void valuesThatAreHandedDownLongAfterTheyWereFilledSurviveAnySchedule() {
        int schedules = Integer.getInteger("idem.schedules", 500);
        Campaign campaign = Campaign.run(Workload.sized(Heirlooms.class).subject(), 0, schedules, THREADS);

        assertThat(campaign.failures()).isEmpty();
        assertThat(campaign.coverage().of("epochs committed")).isGreaterThan(8L * schedules);
    }

    @Test
    void arraysThatCheckpointsOnlyNameComeBackUnderAnySchedule() {
        int schedules = Integer.getInteger("idem.schedules", 200);

        assertThat(Campaign.run(Workload.sized(Almanacs.class).subject(), 0, schedules, THREADS)
                        .failures())
                .isEmpty();
    }

    /** In the end each trader's checkpoint names an array that the other's workshop has yet to make again. */
    @Test
    void twoRestoredShardsMakeTheArraysThatEachOtherLacks() {
        var script = new Script(Workload.sized(Barter.class), 7, 2);
        script.runUntilSaved(1);
        assertThat(script.machineOf("east")).isSameAs(script.machineOf("east-workshop"));
        assertThat(script.machineOf("west")).isSameAs(script.machineOf("west-workshop"));
        // Without acks no checkpoint is sealed, so the first loss leaves a long replay.
        script.cluster.lost = packet -> PacketKind.of(packet) == PacketKind.ACK;
        script.runUntilSaved(Barter.ROUNDS);
        assertThat(script.state().committedEpoch()).isZero();
        script.restart(script.machineOf("west"));
        script.runUntil(() -> script.state().recoveries() == 1);
        script.cluster.lost = _ -> false;

        script.runUntil(() -> script.state().committedEpoch() > 0);
        long committed = script.state().committedEpoch();
        script.runUntilSaved(script.state().results().size() + 2);
        script.restart(script.machineOf("east"));
        script.runUntil(() -> script.state().committedEpoch() > committed);
        script.restart(script.machineOf("west"));

        assertThat(script.finish().violations()).isEmpty();
    }

    @Test
    void valuesThatWaitedForPinsComeBackUnderAnySchedule() {
        int schedules = Integer.getInteger("idem.schedules", 200);
        Workload workload = Workload.sized(Scenarios.class, "portfolios=6", "instruments=60", "paths=10", "days=8");

        assertThat(Campaign.run(workload.subject(), 0, schedules, THREADS).failures())
                .isEmpty();
    }

    private static Workload filledFanout(int readers) {
        return Workload.sized(
                Fanout.class,
                "holders=120",
                "forwarders=6",
                "value_bytes=" + VALUE_BYTES,
                "filled=1",
                "readers=" + readers);
    }

    /** One object holds a filled future unread, while its caller waits for one small future after another. */
    public static final class Keepsake implements Program {
        private static final int ERRANDS = 4000;

        public interface Maker {
            Future<long[]> make(int longs);
        }

        public interface Giver {
            void start();
        }

        public interface Holder {
            void hold(Future<long[]> value);

            void open();
        }

        @Override
        public void wire(Wiring wiring) {
            Maker maker = wiring.create("maker", Maker.class, new Mint());
            Holder holder =
                    wiring.create("holder", Holder.class, new Drawer(wiring.publisher("last"), new ArrayList<>()));
            wiring.create("giver", Giver.class, new Errands(maker, holder)).start();
        }

        private record Mint() implements Maker {
            @Override
            public Future<long[]> make(int longs) {
                long[] value = new long[longs];
                for (int i = 0; i < longs; i++) {
                    value[i] = Scramble.mix(i);
                }
                return Future.of(value);
            }
        }

        private record Errands(Maker maker, Holder holder) implements Giver {
            @Override
            public void start() {
                Future<long[]> value = maker.make(VALUE_BYTES / Long.BYTES);
                value.get();
                holder.hold(value);
                List<Future<long[]>> receipts = new ArrayList<>();
                for (int errand = 0; errand < ERRANDS; errand++) {
                    Future<long[]> receipt = maker.make(1);
                    receipt.get();
                    if (errand % 100 == 0) {
                        receipts.add(receipt);
                    }
                }
                holder.open();
            }
        }

        private record Drawer(Publisher results, List<Future<long[]>> held) implements Holder {
            @Override
            public void hold(Future<long[]> value) {
                held.add(value);
            }

            @Override
            public void open() {
                results.publish("last", Long.toString(held.removeFirst().get()[1]));
            }
        }
    }

    /**
     * A ring that passes futures on. Each heir adds one of its own, and keeps some for many laps before it reads them or
     * passes them on. Values are large or small, some hold other futures, and some are only forwarded to another.
     */
    public static final class Heirlooms implements Program {
        private static final int HEIRS = 5;
        private static final int TURNS = 90;

        public record Chest(long[] gold, List<Future<Chest>> inside) {}

        public interface Smith {
            Future<Chest> make(long seed, List<Future<Chest>> parts);
        }

        public interface Heir {
            void inherit(int turn, long seed, List<Future<Chest>> chests);
        }

        @Override
        public void wire(Wiring wiring) {
            Heir[] heirs = new Heir[HEIRS];
            for (int id = 0; id < HEIRS; id++) {
                heirs[id] = wiring.declare("heir-" + id, Heir.class);
            }
            for (int id = 0; id < HEIRS; id++) {
                Smith smith = wiring.create("smith-" + id, Smith.class, new Forge());
                Publisher will = wiring.publisher("will-" + id + "-*");
                wiring.define(heirs[id], new Keeper(id, smith, heirs[(id + 1) % HEIRS], will, new ArrayList<>()));
            }
            heirs[0].inherit(0, 1, List.of());
        }

        private record Forge() implements Smith {
            @Override
            public Future<Chest> make(long seed, List<Future<Chest>> parts) {
                if (!parts.isEmpty() && seed % 4 == 0) {
                    return parts.getFirst();
                }
                long[] gold = new long[seed % 3 == 0 ? 2 : 300];
                gold[1] = seed;
                return Future.of(new Chest(gold, parts));
            }
        }

        private record Keeper(int id, Smith smith, Heir next, Publisher will, List<Future<Chest>> attic)
                implements Heir {
            @Override
            public void inherit(int turn, long seed, List<Future<Chest>> chests) {
                attic.addAll(chests);
                long dice = Scramble.mix(seed);
                Future<Chest> made = smith.make(dice >>> 8, takeSome(dice, 1));
                if ((dice & 16) == 0) {
                    made.get();
                }
                attic.add(made);
                for (Future<Chest> chest : takeSome(dice >>> 20, 1)) {
                    dice += appraise(chest, 3);
                    attic.add(chest);
                }
                if (turn % 9 == 0) {
                    will.publish("will-" + id + "-" + turn, Long.toString(dice));
                }
                if (turn < TURNS) {
                    next.inherit(turn + 1, dice, takeSome(dice >>> 40, 2));
                }
            }

            private List<Future<Chest>> takeSome(long dice, int most) {
                List<Future<Chest>> taken = new ArrayList<>();
                for (int left = Math.floorMod(dice, most + 1); left > 0 && !attic.isEmpty(); left--) {
                    taken.add(attic.remove(Math.floorMod(dice >>> 3, attic.size())));
                }
                return taken;
            }

            private static long appraise(Future<Chest> future, int depth) {
                Chest chest = future.get();
                boolean deeper = depth > 0 && !chest.inside().isEmpty();
                return chest.gold()[1] + (deeper ? appraise(chest.inside().getFirst(), depth - 1) : 0);
            }
        }
    }
}
