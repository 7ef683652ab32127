package idem.cluster.transport;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Measures the CPU that a byte costs two transports together, over loopback, with TLS and without. Frames go in bursts, as a shard's
 * batches do. Its argument is an empty folder for the keys. Run it as {@code StageBenchmark} is run, with this module's test classes.
 */
final class TransportBenchmark {
    private static final int ROUNDS = 7;
    private static final int BURSTS_PER_ROUND = 3000;
    private static final int FRAMES_PER_BURST = 4;

    private TransportBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        for (boolean tls : new boolean[] {false, true}) {
            List<Address> addresses = FreePorts.onLoopback(2);
            ClusterConfig config = ClusterConfig.create(Path.of(arguments[0], "tls-" + tls), addresses, tls);
            try (Transport sender = Transport.listen(config, addresses.getFirst(), 1, false);
                    Transport receiver = Transport.listen(config, addresses.getLast(), 1, false)) {
                var arrived = new Semaphore(0);
                receiver.onMessage(Service.HOST, (_, _, _) -> arrived.release());
                for (int frameKiB : new int[] {2, 16, 128}) {
                    double ns = medianNsPerByte(sender, addresses.getLast(), arrived, new byte[frameKiB << 10]);
                    System.out.printf("%s, %d KiB: %.2f ns%n", tls ? "TLS" : "plain", frameKiB, ns);
                }
            }
        }
    }

    private static double medianNsPerByte(Transport sender, Address to, Semaphore arrived, byte[] body) {
        long[] rounds = new long[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            long startNs = cpuNs();
            for (int burst = 0; burst < BURSTS_PER_ROUND; burst++) {
                for (int frame = 0; frame < FRAMES_PER_BURST; frame++) {
                    sender.send(to, Service.HOST, Label.NONE, body);
                }
                arrived.acquireUninterruptibly(FRAMES_PER_BURST);
            }
            rounds[round] = cpuNs() - startNs;
        }
        Arrays.sort(rounds);
        return (double) rounds[ROUNDS / 2] / BURSTS_PER_ROUND / FRAMES_PER_BURST / body.length;
    }

    private static long cpuNs() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
