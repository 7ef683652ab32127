package idem.engine.serving;

import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.verifier.program.Steps;
import java.util.LinkedHashMap;
import java.util.Map;

/** What a shard's objects have said of their progress. Checkpoints keep it, since an object that has finished says no more. */
final class ReportedSteps {
    private final Map<Long, Steps> byObject = new LinkedHashMap<>();

    /** Includes the last reports of the children that are gone. */
    private Steps sum = Steps.NONE;

    Steps sum() {
        return sum;
    }

    void put(long object, Steps steps) {
        Steps earlier = byObject.put(object, steps);
        sum = (earlier == null ? sum : sum.minus(earlier)).plus(steps);
    }

    void retire(long child) {
        if (!byObject.isEmpty()) {
            byObject.remove(child);
        }
    }

    void write(ImageWriter out) {
        write(sum, out);
        out.writeInt(byObject.size());
        byObject.forEach((object, steps) -> {
            out.writeLong(object);
            write(steps, out);
        });
    }

    void read(ImageReader in) {
        sum = new Steps(in.readLong(), in.readLong());
        for (int left = in.readInt(); left > 0; left--) {
            byObject.put(in.readLong(), new Steps(in.readLong(), in.readLong()));
        }
    }

    private static void write(Steps steps, ImageWriter out) {
        out.writeLong(steps.done());
        out.writeLong(steps.total());
    }
}
