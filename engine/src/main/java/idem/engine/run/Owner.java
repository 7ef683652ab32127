package idem.engine.run;

/**
 * Where a shard runs.
 *
 * @param incarnation the epoch in which it started there. Packets name it, which fences off every earlier copy.
 */
public record Owner(int node, int incarnation) {
    public static final Owner NOBODY = new Owner(-1, 0);
}
