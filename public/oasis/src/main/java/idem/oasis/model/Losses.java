package idem.oasis.model;

/**
 * Some columns of one event's losses, with a row for each item or output that it strikes. Column 0 of the event is the
 * mean, 1 the exposed value, 2 the largest loss, and the rest are the samples. Each stage of the calculation fills one of
 * these again and again, so that its memory does not grow with the samples.
 */
public final class Losses {
    public static final int MEAN = 0;
    public static final int EXPOSED = 1;
    public static final int LARGEST = 2;
    public static final int FIRST_SAMPLE = 3;

    /** How far apart the rows are in {@link #values}. */
    public final int width;

    private int rows;
    private int[] ids = new int[0];
    private double[] values = new double[0];

    public Losses(int width) {
        this.width = width;
    }

    /** Makes room for an event, and leaves the contents to be overwritten. */
    public void resize(int newRows) {
        rows = newRows;
        if (ids.length < rows) {
            ids = new int[rows];
            values = new double[Math.multiplyExact(rows, width)];
        }
    }

    public int rows() {
        return rows;
    }

    /** {@return each row's item or output, numbered from 0} */
    public int[] ids() {
        return ids;
    }

    public double[] values() {
        return values;
    }
}
