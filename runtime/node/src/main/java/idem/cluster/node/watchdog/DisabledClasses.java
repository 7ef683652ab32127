package idem.cluster.node.watchdog;

import idem.engine.host.MachineErrors;
import java.lang.management.ManagementFactory;
import java.lang.ref.SoftReference;
import java.util.Optional;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Finds a class whose initializer has met the end of the heap or a stack, and which this process can therefore never use. The error
 * may have been swallowed by any thread or future, so this asks the JVM, after each time that either has run out.
 */
final class DisabledClasses {
    /** An initializer may go on for a while after the collection that showed the heap to be full, so it looks twice. */
    private static final int FIRST_LOOK_TICKS = 4;

    private static final int LAST_LOOK_TICKS = 40;

    /** A row of the JVM's list has an address, a size, a state, some flags and a name. */
    private static final Pattern FAILED = Pattern.compile("(?m) initialization_error .* (\\S+) *$");

    /** The collector clears it before any allocation fails. Being read at each tick keeps it otherwise. */
    private volatile SoftReference<Object> canary = new SoftReference<>(new Object());

    private int ticks = LAST_LOOK_TICKS;

    /** Any thread may call it. */
    void stackRanOut() {
        canary.clear();
    }

    /** Returns the name of such a class, if it is time to look and there is one. */
    Optional<String> tick() {
        if (canary.get() == null) {
            canary = new SoftReference<>(new Object());
            ticks = ticks < FIRST_LOOK_TICKS ? ticks : 0;
        }
        boolean isDue = ticks < LAST_LOOK_TICKS && (++ticks == FIRST_LOOK_TICKS || ticks == LAST_LOOK_TICKS);
        return isDue
                ? FAILED.matcher(listClasses())
                        .results()
                        .flatMap(row -> ifByAccident(row.group(1)).stream())
                        .findAny()
                : Optional.empty();
    }

    /** Libraries also let initializers fail on purpose, to find out what a machine has. */
    private static Optional<String> ifByAccident(String name) {
        try {
            var _ = Class.forName(name, true, ClassLoader.getSystemClassLoader());
            return Optional.empty();
        } catch (ClassNotFoundException | LinkageError e) {
            return MachineErrors.disabledClass(e);
        }
    }

    private static String listClasses() {
        try {
            return (String) ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "vmClasses",
                            new Object[] {new String[0]},
                            new String[] {String[].class.getName()});
        } catch (JMException e) {
            throw new IllegalStateException("the JVM does not list its classes", e);
        }
    }
}
