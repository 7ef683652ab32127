package idem.verifier;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Applies to a running JVM those of {@link JvmSettings#OPTIONS} that disable intrinsics of the optimizing compiler, or keep
 * it from inlining methods.
 */
final class Intrinsics {
    private static final String DISABLE = "-XX:DisableIntrinsic=";
    private static final String UNSOUND = String.join(",", JvmSettings.optionsAfter(DISABLE));

    /** The methods as a directive names them, such as {@code "-java/lang/String.getBytes"}. */
    private static final String KEPT_APART = JvmSettings.optionsAfter("-XX:CompileCommand=dontinline,").stream()
            .map(method -> "\"-" + method.replace('.', '/').replace("::", ".") + "\"")
            .collect(Collectors.joining(", "));

    /** This flag is a diagnostic one too, which the JVM's management interface hides. */
    static final String MASKED_COPIES = "ArrayOperationPartialInlineSize";

    /** They need {@code -XX:+UnlockDiagnosticVMOptions} in front of them. */
    static final List<String> OPTIONS = List.of(DISABLE + UNSOUND, "-XX:" + MASKED_COPIES + "=0");

    private static boolean off =
            ManagementFactory.getRuntimeMXBean().getInputArguments().containsAll(OPTIONS);

    private Intrinsics() {}

    static synchronized boolean areOff() {
        off = off || !OptimizingCompiler.isOn() || hasDirective();
        return off;
    }

    /** Turns them off unless the JVM was started so, and says whether they are off. */
    static synchronized boolean turnOff() {
        off = areOff()
                || (HotSpotFlags.set(MASKED_COPIES, 0)
                        && HotSpotFlags.addTo("DisableIntrinsic", UNSOUND)
                        && addDirective());
        return off;
    }

    /** A JVM takes only 50 directives, and may load Idem more often than that. */
    private static boolean hasDirective() {
        return CompilerControl.directives().contains(UNSOUND);
    }

    /** The compiler reads the flag only as it makes a directive, and passes over a directive's own list. */
    private static boolean addDirective() {
        return CompilerControl.directC2("inline: [" + KEPT_APART + "]");
    }
}
