package idem.cluster.speed;

/**
 * What a node's machine has lately lost to its hypervisor.
 *
 * @param permille of all its time, idle or not
 * @param isSaturated whether it has had next to no idle time
 */
record Steal(int permille, boolean isSaturated) {
    static final Steal NONE = new Steal(0, false);
}
