package idem.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RunTableTest {
    private static final BlobRef BLOB = new BlobRef("hash", 1, List.of(0));

    @Test
    void itAnswersAsASortedMapDoes() {
        var random = new Random(1);
        RunTable table = RunTable.EMPTY;
        var model = new TreeMap<Long, RunRecord>();
        RunTable earlier = table;
        var earlierModel = new TreeMap<>(model);
        for (int step = 0; step < 3000; step++) {
            long id = 1 + random.nextInt(step % 2 == 0 ? 300 : 5000);
            RunState state = random.nextBoolean()
                    ? RunState.submitted(BLOB, List.of(), 1)
                    : RunState.stopped(Phase.CANCELLED, List.of(), null, "");
            var submit = new Entry.Submit("run" + step, Origin.UNKNOWN, state);
            RunRecord run = RunRecord.submitted(id, submit, Origin.UNKNOWN, true);
            RunRecord old = step > 1500 && step % 5 > 0 ? model.remove(id) : model.put(id, run);
            table = model.containsKey(id) ? table.with(run) : table.without(List.of(run));

            assertThat(table.numbered(id)).isEqualTo(Optional.ofNullable(model.get(id)));
            assertThat(table.withIdentity(run.identity())).isEqualTo(Optional.ofNullable(model.get(id)));
            assertThat(old == null || table.withIdentity(old.identity()).isEmpty())
                    .isTrue();
            if (step % 50 == 0) {
                assertThat(table).isEqualTo(List.copyOf(model.values()));
                assertThat(table.after(id))
                        .isEqualTo(List.copyOf(model.tailMap(id, false).values()));
                assertThat(table.running())
                        .isEqualTo(model.values().stream()
                                .filter(RunRecord::isRunning)
                                .toList());
                var before = earlierModel;
                assertThat(table.changedSince(earlier))
                        .isEqualTo(model.values().stream()
                                .filter(now -> !now.equals(before.get(now.id())))
                                .toList());
                assertThat(table.goneSince(earlier))
                        .isEqualTo(before.values().stream()
                                .filter(was -> !model.containsKey(was.id()))
                                .toList());
                earlier = table;
                earlierModel = new TreeMap<>(model);
            }
        }
    }

    @Test
    void aSmallRunCostsTheLedgerLittleMoreBesideManyKeptRunsThanBesideFew() {
        long besideMany = bytesAllocatedForASmallRunBeside(10_000);

        assertThat(besideMany).isLessThan(2 * bytesAllocatedForASmallRunBeside(100));
    }

    private static long bytesAllocatedForASmallRunBeside(int kept) {
        Ledger ledger = Ledger.EMPTY;
        for (int run = 0; run < kept; run++) {
            ledger = afterASmallRun(ledger);
        }
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        Ledger after = afterASmallRun(ledger);
        long bytes = threads.getCurrentThreadAllocatedBytes() - before;
        assertThat(after.runs()).hasSize(kept + 1);
        return bytes;
    }

    private static Ledger afterASmallRun(Ledger ledger) {
        long id = ledger.lastRun() + 1;
        var save = new RunCommand.Save(0, 0, List.of(new SavedResult("sum", BLOB)), List.of());
        return ledger.apply(new Entry.Submit("run" + id, Origin.UNKNOWN, RunState.submitted(BLOB, List.of(), 1), 1))
                .apply(new Entry.Advance(id, save))
                .apply(new Entry.Advance(id, new RunCommand.Cancel()));
    }
}
