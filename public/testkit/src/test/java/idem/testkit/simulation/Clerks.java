package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.Random;

/** Two clerks publish hundreds of small results, in bursts of any length. Some are empty, some are equal, and a few are too large for a pack. */
public final class Clerks implements Program {
    private static final int BURSTS = 12;

    public interface Clerk {
        Future<Integer> file(int burst);
    }

    public static Workload workload() {
        return Workload.sized(Clerks.class);
    }

    @Override
    public void wire(Wiring wiring) {
        Clerk left = clerk(wiring, "left");
        Clerk right = clerk(wiring, "right");
        wiring.create("manager", Floods.Source.class, () -> {
                    for (int burst = 0; burst < BURSTS; burst++) {
                        Future<Integer> filed = left.file(burst);
                        right.file(burst).get();
                        filed.get();
                    }
                })
                .start();
    }

    private static Clerk clerk(Wiring wiring, String name) {
        Publisher slips = wiring.publisher(name + "/*");
        return wiring.create(name, Clerk.class, burst -> {
            Random random = new Random(name.hashCode() + burst);
            int count = burst == 0 ? 70 : 1 + random.nextInt(30);
            for (int slip = 0; slip < count; slip++) {
                boolean isLarge = burst % 6 == 5 && slip == 0;
                byte[] content = new byte[isLarge ? 140_000 : random.nextInt(3) * random.nextInt(20)];
                if (slip % 4 != 3) {
                    random.nextBytes(content);
                }
                slips.publish(name + "/" + burst + "-" + slip, content);
            }
            return Future.of(count);
        });
    }
}
