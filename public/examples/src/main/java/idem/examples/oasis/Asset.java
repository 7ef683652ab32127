package idem.examples.oasis;

/** A coverage under one peril: an Oasis "item". */
public interface Asset {
    /** Suffers a batch's events, each of which destroys a mean fraction of its value. */
    void damage(int batch, double[] ratios);
}
