package idem.engine.channels;

import static idem.engine.channels.ReceivingShard.NO_FUTURE;

import idem.engine.channels.ReceivingShard.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Streams of requests whose keys never fall. How long the runs are, and how dense the keys and marks, differs by seed. */
final class RandomStreams {
    private final Random random;
    private final int meanRun;
    private final int widestGap;
    private int serial;

    RandomStreams(Random random) {
        this.random = random;
        meanRun = upTo(5000);
        widestGap = 1 + upTo(1000);
    }

    /** Returns a number from 1 to {@code most}, with every order of magnitude about as likely. */
    int upTo(int most) {
        return Math.min(most, (int) Math.pow(most + 1, random.nextDouble()));
    }

    List<Item> next(int length, double shareOfMarks) {
        List<Item> stream = new ArrayList<>();
        int code = 0;
        int future = NO_FUTURE;
        for (int key = 0; stream.size() < length; key += random.nextInt(widestGap)) {
            if (random.nextInt(meanRun) == 0) {
                code = random.nextInt(3);
                future = random.nextInt(NO_FUTURE, 3);
            }
            stream.add(
                    random.nextDouble() < shareOfMarks
                            ? new Item(Entry.MARK, key, 0, NO_FUTURE)
                            : new Item(code, key, serial++, future));
        }
        return stream;
    }
}
