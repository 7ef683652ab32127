package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import idem.cluster.node.MemoryGuardTest.Task;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One node process of 512 MiB, on which each of two runs fits by itself. */
class OtherRunsMemoryTest {
    private static final int PIECE_LONGS = 1 << 14;
    private static final int PIECES_PER_MIB = 8;

    private static List<long[]> hoard(int mebibytes) {
        List<long[]> kept = new ArrayList<>();
        for (int i = 0; i < PIECES_PER_MIB * mebibytes; i++) {
            kept.add(new long[PIECE_LONGS]);
        }
        return kept;
    }

    private static long spin(long seed, int steps) {
        long x = seed;
        for (int i = 0; i < steps; i++) {
            x = (x ^ x >>> 29) * 6364136223846793005L + 1;
        }
        return x;
    }

    /** It is told of a number of bits, and enters a call of the JDK's that lasts for many minutes. */
    public interface Power {
        void raise(int bits);
    }

    public static final class StuckHoarder implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("begun", "end");
            wiring.create("hoarder", Power.class, bits -> {
                        List<long[]> kept = hoard(280);
                        results.publish("begun", "");
                        long x = spin(1, 1_000_000_000);
                        BigInteger modulus = BigInteger.ONE.shiftLeft(bits).subtract(BigInteger.ONE);
                        x += BigInteger.valueOf(x)
                                .modPow(modulus.shiftRight(3), modulus)
                                .longValue();
                        results.publish("end", x + " " + kept.size());
                    })
                    .raise(400_000);
        }
    }

    public static final class EndlessHoarder implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("begun");
            wiring.create("hoarder", Task.class, () -> {
                        List<long[]> kept = hoard(260);
                        results.publish("begun", "");
                        while (true) {
                            kept.getFirst()[0] = spin(kept.getFirst()[0], 1_000_000);
                        }
                    })
                    .start();
        }
    }

    public static final class Modest implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("sum");
            wiring.create("keeper", Task.class, () -> {
                        List<long[]> kept = hoard(250);
                        results.publish("sum", spin(1, 100_000_000) + " " + kept.size());
                    })
                    .start();
        }
    }

    public static final class Constants implements Program {
        private static final long[] TABLE = new long[150 << 17];

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("size");
            wiring.create("reader", Task.class, () -> results.publish("size", "" + TABLE.length))
                    .start();
        }
    }

    @Test
    void aRunDoesNotFailForTheMemoryOfAThreadThatACancelledRunHasLeft() throws Exception {
        try (var cluster = start();
                var client = ClusterClient.connect(cluster.config())) {
            long stuck = submit(client, StuckHoarder.class);
            InProcessCluster.await(
                    () -> client.inspect(run -> run == stuck).toString().contains("UnresponsiveShard"));
            client.cancel(stuck);

            assertFinishes(client, submit(client, Modest.class));
        }
    }

    @Test
    void norForMeetingAnotherRunsStateWhileItsConstantsAreMade() throws Exception {
        try (var cluster = start();
                var client = ClusterClient.connect(cluster.config())) {
            long large = submit(client, EndlessHoarder.class);
            InProcessCluster.await(() -> !client.results(large).isEmpty());

            assertFinishes(client, submit(client, Constants.class));
        }
    }

    private static LocalCluster start() throws Exception {
        return LocalCluster.start(1, NodeOptions.sharing(1).withCores(2).withHeapMiB(512));
    }

    private static void assertFinishes(ClusterClient client, long run) {
        RunStatus end = client.await(run, _ -> {}, _ -> {});
        assertThat(end.verdict()).as(end.error()).isEqualTo(Phase.FINISHED);
    }

    private static long submit(ClusterClient client, Class<? extends Program> program) {
        return client.submit(
                program.getSimpleName(),
                Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY),
                new byte[1],
                Map.of());
    }
}
