package idem.verifier;

import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;

/** The running JVM's diagnostic commands for its compilers. */
final class CompilerControl {
    /** Guards every change to the compilers' settings. It is one of the JDK's objects, since several loaders may have loaded Idem. */
    static final Object LOCK = CompilationMXBean.class;

    private CompilerControl() {}

    /** {@return the JVM's description of its directives, the latest first, or nothing if it gives none} */
    static String directives() {
        try {
            return command("compilerDirectivesPrint");
        } catch (JMException | JMRuntimeException _) {
            return "";
        }
    }

    /** Gives C2 a directive for every method, which it takes only from a file, and says whether it did. */
    static boolean directC2(String options) {
        try {
            Path file = Files.createTempFile("idem-directive", ".json");
            try {
                Files.writeString(file, "[{match: \"*.*\", c2: {Enable: true, " + options + "}}]");
                return command("compilerDirectivesAdd", "\"" + file + "\"").contains("directives added");
            } finally {
                Files.delete(file);
            }
        } catch (IOException | JMException | JMRuntimeException _) {
            return false;
        }
    }

    /** {@return a line for each method that is being compiled, or waits to be} */
    static String queues() throws JMException {
        return command("compilerQueue");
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
