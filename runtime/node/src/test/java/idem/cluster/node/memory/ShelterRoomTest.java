package idem.cluster.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.node.threads.FairPool;
import idem.cluster.node.threads.RunWorkers;
import idem.cluster.node.threads.Workers;
import idem.engine.ports.SharedHeap;
import java.lang.ref.Reference;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that took absent nodes' shards up to three quarters of its heap would thrash, and take its replica with it. */
class ShelterRoomTest {
    @ParameterizedTest
    @CsvSource({"52, false", "66, true"})
    void aHeapTakesNoMoreShardsWellBeforeARunWouldBeStopped(String livePercent, String isFull) throws Exception {
        assertThat(SmallHeap.outputOf(ShelterRoomTest.class, livePercent)).isEqualTo(isFull);
    }

    @ParameterizedTest
    @CsvSource({"10, false", "22, true"})
    void norOneWhoseCheckpointWouldFillIt(String morePercent, String lacksRoom) throws Exception {
        assertThat(SmallHeap.outputOf(ShelterRoomTest.class, "52", morePercent)).isEqualTo(lacksRoom);
    }

    public static void main(String[] arguments) throws InterruptedException {
        var run = new RunWorkers(new FairPool(Workers.threads(1), System::nanoTime));
        var guard = new MemoryGuard(System::nanoTime);
        var watching = new CountDownLatch(1);
        guard.watch(
                run,
                new MemoryGuard.Ward(
                        () -> {
                            watching.countDown();
                            return 0;
                        },
                        OptionalLong::empty,
                        () -> {},
                        _ -> {}));
        watching.await();
        byte[][] shards = SmallHeap.fill(Integer.parseInt(arguments[0]));
        SharedHeap room = guard.roomOf(run);
        long moreBytes =
                arguments.length == 1 ? 0 : Runtime.getRuntime().maxMemory() / 100 * Integer.parseInt(arguments[1]);
        System.out.print(
                moreBytes == 0 ? room.isFull() : room.mayLackRoomFor(moreBytes) && room.lacksRoomFor(moreBytes));
        Reference.reachabilityFence(shards);
    }
}
