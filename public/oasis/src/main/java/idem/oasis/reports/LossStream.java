package idem.oasis.reports;

import idem.oasis.model.Exposure;
import idem.oasis.model.Hazard;
import idem.oasis.model.Losses;
import idem.oasis.model.Portfolio;
import idem.oasis.sampling.GroundUp;
import idem.oasis.sampling.Sampling;
import idem.oasis.tables.Numbering;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

//   stream type:i samples:i | for each event and item:  event_id:i item_id:i  (sample:i loss:f)...  0:i 0:f
/** Writes ground-up losses item by item, in the binary stream that Oasis's own tools pass to each other. */
public final class LossStream {
    private static final int ITEM_LOSSES = 0x02000001;

    /** Before the samples come the five statistics, and after them the end mark. */
    private static final int OTHER_PAIRS = 7;

    private final Portfolio portfolio;
    private final GroundUp groundUp;
    private final Sampling sampling;
    private final List<Part> all = new ArrayList<>();
    private float[][] columnsByRow = new float[0][];

    /** One event's part of the stream. */
    public record Part(int event, byte[] bytes) {}

    public LossStream(Portfolio portfolio, GroundUp groundUp, Sampling sampling) {
        this.portfolio = portfolio;
        this.groundUp = groundUp;
        this.sampling = sampling;
    }

    public static byte[] join(List<Part> parts, int samples) {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        stream.writeBytes(written(buffer(1).putInt(ITEM_LOSSES).putInt(samples)));
        for (Part part : parts) {
            stream.writeBytes(part.bytes());
        }
        return stream.toByteArray();
    }

    /** Takes in the values, which are {@code count} of the event's columns from {@code first} on. */
    public void add(int first, int count) {
        Losses losses = groundUp.losses();
        if (first == 0) {
            columnsByRow = new float[losses.rows()][Losses.FIRST_SAMPLE + sampling.samples()];
        }
        for (int row = 0; row < losses.rows(); row++) {
            for (int column = 0; column < count; column++) {
                columnsByRow[row][first + column] = (float) losses.values()[row * losses.width + column];
            }
        }
    }

    public void finish(Hazard hazard) {
        ByteBuffer bytes = buffer(Math.multiplyExact(columnsByRow.length, OTHER_PAIRS + sampling.samples()));
        for (int row : rowsInOasisOrder()) {
            float[] columns = columnsByRow[row];
            bytes.putInt(Math.toIntExact(hazard.eventId()))
                    .putInt(Math.toIntExact(portfolio.itemIds()[item(row)]));
            bytes.putInt(-5).putFloat(columns[Losses.LARGEST]);
            bytes.putInt(-4).putFloat((float) groundUp.chanceOfLoss(row));
            bytes.putInt(-3).putFloat(columns[Losses.EXPOSED]);
            bytes.putInt(-2).putFloat((float) groundUp.deviation(row));
            bytes.putInt(-1).putFloat(columns[Losses.MEAN]);
            for (int sample = 0; sample < sampling.samples(); sample++) {
                if (columns[Losses.FIRST_SAMPLE + sample] >= sampling.threshold()) {
                    bytes.putInt(sample + 1).putFloat(columns[Losses.FIRST_SAMPLE + sample]);
                }
            }
            bytes.putLong(0);
        }
        all.add(new Part(hazard.event(), written(bytes)));
    }

    /** {@return the parts of all the events so far} */
    public List<Part> all() {
        return all;
    }

    /** Oasis meets the items by cell and vulnerability, and writes each coverage's together, in the order that it met them. */
    private List<Integer> rowsInOasisOrder() {
        List<Integer> rows =
                new ArrayList<>(IntStream.range(0, columnsByRow.length).boxed().toList());
        rows.sort(Comparator.<Integer, Long>comparing(
                        row -> portfolio.cellIds()[exposure(row).cell()], Long::compareUnsigned)
                .thenComparingLong(row -> exposure(row).vulnerabilityId())
                .thenComparingLong(row -> portfolio.itemIds()[item(row)]));
        Numbering<Integer> coverages = new Numbering<>();
        for (int row : rows) {
            coverages.add(portfolio.coverages()[rootItem(row)]);
        }
        rows.sort(
                Comparator.<Integer>comparingInt(row -> coverages.find(portfolio.coverages()[rootItem(row)]))
                        .thenComparingInt(row -> exposure(row).depth()));
        return rows;
    }

    /** A coverage that depends on another follows it. */
    private int rootItem(int row) {
        int item = item(row);
        while (portfolio.sources()[item] >= 0) {
            item = portfolio.sources()[item];
        }
        return item;
    }

    private int item(int row) {
        return groundUp.losses().ids()[row];
    }

    private Exposure exposure(int row) {
        return portfolio.exposures().get(portfolio.exposureOf()[item(row)]);
    }

    private static byte[] written(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.position()];
        buffer.flip().get(bytes);
        return bytes;
    }

    private static ByteBuffer buffer(int pairs) {
        return ByteBuffer.allocate(Math.multiplyExact(pairs, Long.BYTES)).order(ByteOrder.LITTLE_ENDIAN);
    }
}
