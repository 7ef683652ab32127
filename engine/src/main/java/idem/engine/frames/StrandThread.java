package idem.engine.frames;

/** A thread on which {@link Strand#current()} is a field load. */
public final class StrandThread extends Thread {
    final Strand strand = new Strand();

    public StrandThread(Runnable task, String name) {
        super(task, name);
    }
}
