package idem.verifier;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;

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

    /** It needs {@code -XX:+UnlockDiagnosticVMOptions} in front of it. */
    static final String OPTION = DISABLE + UNSOUND;

    private static boolean off =
            ManagementFactory.getRuntimeMXBean().getInputArguments().contains(OPTION) || !OptimizingCompiler.isOn();

    private Intrinsics() {}

    /** Turns them off unless the JVM was started so, and says whether they are off. */
    static synchronized boolean turnOff() {
        off = off || hasDirective() || (HotSpotFlags.addTo("DisableIntrinsic", UNSOUND) && addDirective());
        return off;
    }

    /** A JVM takes only 50 directives, and may load Idem more often than that. */
    private static boolean hasDirective() {
        try {
            return command("compilerDirectivesPrint").contains(UNSOUND);
        } catch (JMException | JMRuntimeException _) {
            return false;
        }
    }

    /**
     * The compiler reads the flag only as it makes a directive, and passes over a directive's own list. So it is given a new
     * one for every method, which it takes only from a file.
     */
    private static boolean addDirective() {
        try {
            Path file = Files.createTempFile("idem-directive", ".json");
            try {
                Files.writeString(file, "[{match: \"*.*\", c2: {Enable: true, inline: [" + KEPT_APART + "]}}]");
                return command("compilerDirectivesAdd", "\"" + file + "\"").contains("directives added");
            } finally {
                Files.delete(file);
            }
        } catch (IOException | JMException | JMRuntimeException _) {
            return false;
        }
    }

    private static String command(String name, String... arguments) throws JMException {
        boolean bare = arguments.length == 0;
        return String.valueOf(ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        name,
                        bare ? null : new Object[] {arguments},
                        bare ? null : new String[] {String[].class.getName()}));
    }
}
