package idem.verifier;

import com.sun.management.HotSpotDiagnosticMXBean;
import idem.verifier.classes.Table;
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

    /** The options with which to start a JVM that is to run programs. */
    public static final List<String> OPTIONS = List.copyOf(Table.rows(JvmSettings.class, "jvm.options"));

    /**
     * The optimizations that {@link #OPTIONS} turns off, each with the value that does so. Only the compiler reads them, so
     * they are turned off here for whoever starts a JVM in the usual way.
     */
    private static final Map<String, String> UNSOUND = unsound();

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

    /** Whether the JVM may hold code that was compiled before its compiler's settings were changed. */
    private static boolean hasStaleCode;

    private JvmSettings() {}

    /** {@return the {@link #OPTIONS} for a JVM that works for this one} It unpacks input where this one would. */
    public static List<String> forAnotherProcess() {
        return Stream.concat(OPTIONS.stream(), Stream.of("-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir")))
                .toList();
    }

    /** Throws {@link UnsuitableJvmException} unless this JVM may run programs. */
    public static void require() {
        List<String> remedies;
        synchronized (CompilerControl.LOCK) {
            remedies = remedies();
        }
        if (!remedies.isEmpty()) {
            throw new UnsuitableJvmException("this JVM's settings could change a program's results; start it "
                    + String.join(", and ", remedies));
        }
    }

    /** {@return the rest of each option that begins with {@code prefix}} */
    static List<String> optionsAfter(String prefix) {
        return OPTIONS.stream()
                .filter(option -> option.startsWith(prefix))
                .map(option -> option.substring(prefix.length()))
                .toList();
    }

    private static Map<String, String> unsound() {
        Map<String, String> flags = new TreeMap<>();
        for (String flag : optionsAfter("-XX:")) {
            if (flag.startsWith("-")) {
                flags.put(flag.substring(1), "false");
            } else if (flag.endsWith("=0") && !flag.startsWith(Intrinsics.MASKED_COPIES)) {
                flags.put(flag.substring(0, flag.indexOf('=')), "0");
            }
        }
        return flags;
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
                hasStaleCode |= OptimizingCompiler.isOn();
            }
        });
        new TreeMap<>(FLAGS).forEach((flag, value) -> {
            if (!jvm.getVMOption(flag).getValue().equals(value)) {
                remedies.add("with " + option(flag, value));
            }
        });
        hasStaleCode |= !Intrinsics.areOff();
        if (!Intrinsics.turnOff()) {
            remedies.add("with -XX:+UnlockDiagnosticVMOptions " + String.join(" ", Intrinsics.OPTIONS));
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
        if (hasStaleCode && remedies.isEmpty()) {
            hasStaleCode = !CompiledCode.discard();
            if (hasStaleCode) {
                remedies.add("with " + OptimizingCompiler.OPTION_WITHOUT);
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
