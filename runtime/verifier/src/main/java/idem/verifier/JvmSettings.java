package idem.verifier;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The settings of a JVM that a program could notice through the members that it may use. The JDK reads most of them once,
 * perhaps before Idem is loaded, so they can't be put right later.
 * A JVM that has one wrong checks no program and starts no node.
 */
public final class JvmSettings {
    /** The system properties that must not be set. */
    public static final List<String> PROPERTIES = List.of(
            "java.locale.providers",
            "java.locale.useOldISOCodes",
            "java.time.zone.DefaultZoneRulesProvider",
            "java.util.Arrays.useLegacyMergeSort",
            "java.util.currency.data",
            "jdk.calendar.japanese.supplemental.era",
            "jdk.charset.GB18030");

    private static final String ESCAPE_ANALYSIS = "DoEscapeAnalysis";

    /**
     * The optimizations that are on by default and change results, each with the value that turns it off. Only the compiler
     * reads them, so they are turned off here for whoever starts a JVM in the usual way.
     */
    private static final Map<String, String> UNSOUND = Map.of(
            // Hot code throws shared exceptions with no message, which the JDK quotes in its own.
            "OmitStackTraceInFastThrow",
            "false",
            // Some loops go wrong in vectors, such as one that rotates a long by its counter. Kernels have their own.
            "UseSuperWord",
            "false",
            // Two chains of appends are joined, and a test for null in the second is taken for the one in append.
            "OptimizeStringConcat",
            "false",
            // A small object is cloned field by field, and its fields may be read before they are set.
            "ArrayCopyLoadStoreMaxElem",
            "0",
            // An object that stays in its method is never made. Copies then read the wrong values, and stores get lost.
            ESCAPE_ANALYSIS,
            "false",
            // Two branches that have never been taken are folded into one, which then resumes at the first.
            "SplitIfBlocks",
            "false",
            // A new object that is only written to counts as unused. For the harm in that, see Allocations.
            "ReduceFieldZeroing",
            "false");

    /** The values that the JVM's flags must have. */
    public static final Map<String, String> FLAGS = withUnsound(Map.of(
            // A snapshot holds a StringBuilder's bytes as they are.
            "CompactStrings",
            "true",
            // The report of a failure names its line.
            "StackTraceInThrowable",
            "true",
            "MaxJavaStackTraceDepth",
            "1024"));

    /** A runtime that was linked without these formats numbers and dates otherwise, and knows fewer charsets. */
    private static final List<String> MODULES = List.of("jdk.charsets", "jdk.localedata");

    /** A comparator that breaks its contract can trip the JDK's own assertions. */
    private static final Pattern JDK_ASSERTIONS =
            Pattern.compile("-esa|-enablesystemassertions|-(ea|enableassertions):(java|jdk|sun)\\..*");

    private JvmSettings() {}

    /** Throws {@link UnsuitableJvmException} unless this JVM may run programs. */
    public static void require() {
        List<String> remedies = remedies();
        if (!remedies.isEmpty()) {
            throw new UnsuitableJvmException("this JVM's settings could change a program's results; start it "
                    + String.join(", and ", remedies));
        }
    }

    private static Map<String, String> withUnsound(Map<String, String> others) {
        Map<String, String> flags = new TreeMap<>(others);
        flags.putAll(UNSOUND);
        return Map.copyOf(flags);
    }

    private static List<String> remedies() {
        List<String> remedies = new ArrayList<>();
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        UNSOUND.forEach((flag, off) -> {
            if (!jvm.getVMOption(flag).getValue().equals(off) && mayChange(jvm, flag)) {
                HotSpotFlags.turnOff(flag);
            }
        });
        new TreeMap<>(FLAGS).forEach((flag, value) -> {
            if (!jvm.getVMOption(flag).getValue().equals(value)) {
                remedies.add("with " + option(flag, value));
            }
        });
        if (!Intrinsics.turnOff()) {
            remedies.add("with -XX:+UnlockDiagnosticVMOptions " + Intrinsics.OPTION);
        }
        for (String property : PROPERTIES) {
            if (System.getProperty(property) != null) {
                remedies.add("without -D" + property);
            }
        }
        for (String option : ManagementFactory.getRuntimeMXBean().getInputArguments()) {
            if (JDK_ASSERTIONS.matcher(option).matches()) {
                remedies.add("without " + option);
            }
        }
        for (String module : MODULES) {
            if (ModuleLayer.boot().findModule(module).isEmpty()) {
                remedies.add("with the module " + module);
            }
        }
        return remedies;
    }

    /**
     * Code that is already compiled may have left out objects and locks, which the JVM must restore if it discards that code.
     * Once escape analysis is off, it does so only for the sake of these two flags, which are on by default.
     */
    private static boolean mayChange(HotSpotDiagnosticMXBean jvm, String flag) {
        return !flag.equals(ESCAPE_ANALYSIS)
                || Stream.of("EliminateAutoBox", "EliminateNestedLocks")
                        .allMatch(other -> jvm.getVMOption(other).getValue().equals("true"));
    }

    private static String option(String flag, String value) {
        return switch (value) {
            case "true" -> "-XX:+" + flag;
            case "false" -> "-XX:-" + flag;
            default -> "-XX:" + flag + "=" + value;
        };
    }
}
