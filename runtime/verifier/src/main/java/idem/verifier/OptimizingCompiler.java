package idem.verifier;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;

/** C2, the JVM's optimizing compiler, which has given wrong results in many ways. See {@code docs/jit.md}. */
public final class OptimizingCompiler {
    /** Starts a JVM without it. Hot code is then compiled by C1, which does little more than translate it. */
    public static final String OPTION_WITHOUT = "-XX:TieredStopAtLevel=1";

    private static volatile boolean isTurnedOff;

    private OptimizingCompiler() {}

    /** {@return whether this JVM uses it} */
    public static boolean isOn() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        boolean isTiered = jvm.getVMOption("TieredCompilation").getValue().equals("true");
        return !isTurnedOff
                && jvm.getVMOption("UseCompiler").getValue().equals("true")
                && (!isTiered || jvm.getVMOption("TieredStopAtLevel").getValue().equals("4"))
                && !jvm.getVMOption("CompilationMode").getValue().equals("quick-only");
    }

    /**
     * Has this JVM do without it from now on, and discard what it has compiled. This is for a judge in a JVM that the launcher
     * did not start.
     *
     * @throws UnsuitableJvmException if the JVM does not allow that
     */
    public static void turnOff() {
        // The latest directive wins, so any other must come first.
        JvmSettings.require();
        synchronized (CompilerControl.LOCK) {
            if (isOn()) {
                if (!CompilerControl.directC2("Exclude: true") || !CompiledCode.discard()) {
                    throw new UnsuitableJvmException(
                            "this JVM's optimizing compiler can't be turned off; start it with " + OPTION_WITHOUT);
                }
                isTurnedOff = true;
            }
        }
    }

    /** Changes some of the limits that say when and how it compiles, as far as this JVM allows, and returns what they were. */
    public static Map<String, Long> tune(Map<String, Long> limits) {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        Map<String, Long> before = new HashMap<>();
        limits.forEach((flag, limit) -> {
            long old = Long.parseLong(jvm.getVMOption(flag).getValue());
            if (HotSpotFlags.set(flag, limit)) {
                before.put(flag, old);
            }
        });
        return before;
    }

    /** {@return whether the user wants no process of Idem's to have it} The launcher reads the same variable. */
    public static boolean isSwitchedOff() {
        return "off".equals(System.getenv("IDEM_C2"));
    }
}
