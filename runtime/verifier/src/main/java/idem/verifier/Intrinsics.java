package idem.verifier;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;

/**
 * The intrinsics that the optimizing compiler of Java 25 must not use. Each reads an array without saying so rightly, and
 * may then see a store that comes after it.
 */
final class Intrinsics {
    private static final String UNSOUND = "_equalsB,_equalsC,_indexOfIL,_indexOfIU,_indexOfIUL,"
            + "_vectorizedHashCode,_inflateStringC,_compressStringC,_encodeISOArray,_encodeAsciiArray";

    /**
     * The JDK's own code may leave the arrays from these unused, with the harm that {@link idem.verifier.runtime.Allocations}
     * describes, unless they are never inlined. The launcher says the same.
     */
    private static final String KEPT_APART =
            "\"-java/util/*.toArray\", \"-java/lang/String.toCharArray\", \"-java/lang/String.getBytes\"";

    /** It needs {@code -XX:+UnlockDiagnosticVMOptions} in front of it. */
    static final String OPTION = "-XX:DisableIntrinsic=" + UNSOUND;

    private static boolean off =
            ManagementFactory.getRuntimeMXBean().getInputArguments().contains(OPTION) || lacksThatCompiler();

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

    private static boolean lacksThatCompiler() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        return Boolean.parseBoolean(jvm.getVMOption("TieredCompilation").getValue())
                && !jvm.getVMOption("TieredStopAtLevel").getValue().equals("4");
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
