package idem.cluster.speed;

/**
 * What a node's machine has lately lost to its hypervisor.
 *
 * @param permille of all its time, idle or not
 * @param isSaturated whether it has had next to no idle time
 * @param wakeUpNs the CPU time that it takes to wake a thread, or 0 if that is not known
 */
record Steal(int permille, boolean isSaturated, long wakeUpNs) {
    static final Steal NONE = new Steal(0, false, 0);
}
