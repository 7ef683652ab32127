package idem.cluster.warmup;

import idem.api.Program;
import idem.api.Sender;
import idem.api.Wiring;
import java.util.Arrays;

/**
 * An endless pipeline that uses what most programs do: long and short batches, merges by key, a chosen order of senders,
 * futures with many holders, tasks, waits, arrays, text and results.
 *
 * <pre>
 * source --&gt; dealers --&gt; workers --&gt; sums --&gt; auditor
 *    ^-------------- a future for each round ------'
 * </pre>
 */
public final class Exercise implements Program {
    private static final int DEALERS = 6;
    private static final int WORKERS_PER_DEALER = 40;
    private static final int SUMS = 7;

    @Override
    public void wire(Wiring wiring) {
        Source source = wiring.declare("warm-up-source", Source.class);
        Sum[] sums = new Sum[SUMS];
        Arrays.setAll(sums, id -> wiring.declare("warm-up-sum-" + id, Sum.class));
        Sender[] senders = Arrays.stream(sums).map(wiring::sender).toArray(Sender[]::new);
        Auditor auditor = wiring.create(
                "warm-up-auditor",
                Auditor.class,
                new Auditor.InTurn(wiring.sender(source), senders, wiring.publisher("round-*")));
        for (Sum sum : sums) {
            wiring.define(sum, new Sum.Running(auditor));
        }
        Dealer[] dealers = new Dealer[DEALERS];
        for (int dealer = 0; dealer < DEALERS; dealer++) {
            Worker[] workers = new Worker[WORKERS_PER_DEALER];
            for (int i = 0; i < workers.length; i++) {
                int id = dealer * WORKERS_PER_DEALER + i;
                Sum sum = sums[id * id % (4 * SUMS + 1) % SUMS];
                workers[i] = wiring.create("warm-up-worker-" + id, Worker.class, new Worker.Deferring(sum));
            }
            dealers[dealer] = wiring.create("warm-up-dealer-" + dealer, Dealer.class, new Dealer.ByLot(workers));
        }
        wiring.define(source, new Source.Paced(dealers, sums, auditor));
        source.run();
    }
}
