package idem.cluster.net;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** What a transport has done since it started. */
final class Counters {
    final LongAdder bytesSent = new LongAdder();
    final LongAdder bytesReceived = new LongAdder();
    final LongAdder framesDropped = new LongAdder();
    final LongAdder resets = new LongAdder();
    final LongAdder turnedAway = new LongAdder();

    Map<String, Long> read() {
        return new TreeMap<>(Map.of(
                "net.bytesSent", bytesSent.sum(),
                "net.bytesReceived", bytesReceived.sum(),
                "net.framesDropped", framesDropped.sum(),
                "net.resets", resets.sum(),
                "net.turnedAway", turnedAway.sum()));
    }
}
