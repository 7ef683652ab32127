package idem.testkit.simulation;

/** {@link SickMachines} in virtual time. Machines that are added to the cluster later are well. */
public final class Sickness {
    private static final long SPELL_NS = SickMachines.SPELL.toNanos();

    private final SickMachines sick;
    private final Timeline timeline;
    private long submittedNs = Long.MAX_VALUE;

    public Sickness(SickMachines sick, Timeline timeline) {
        this.sick = sick;
        this.timeline = timeline;
    }

    /** Starts the first spell. */
    public void submitted() {
        submittedNs = timeline.nowNs();
    }

    /** Returns how many times as long as usual everything takes on a machine just now. */
    public int slowdown(int machine) {
        long nowNs = timeline.nowNs();
        long spell = nowNs < submittedNs ? SickMachines.BEFORE_SUBMISSION : (nowNs - submittedNs) / SPELL_NS;
        return machine < sick.machines() ? sick.slowdown(machine, spell) : 1;
    }
}
