package idem.cluster.node.subprocess;

import static java.lang.invoke.MethodType.methodType;

import idem.verifier.heap.RawFields;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * The output of a JVM whose parent parses it. The JVM itself and its agents may print to standard output at any time. So such a JVM
 * is started with its parent's pipe as descriptor 3, and with standard output sent to standard error. The launcher does the same.
 */
public final class OwnOutput {
    private static final String PROPERTY = "idem.output.descriptor";

    private OwnOutput() {}

    /** {@return a command that starts the same JVM so} The shell leaves no process of its own. */
    public static List<String> keptApart(List<String> java) {
        List<String> command =
                new ArrayList<>(List.of("/bin/sh", "-c", "exec \"$0\" -D" + PROPERTY + "=3 \"$@\" 3>&1 1>&2"));
        command.addAll(java);
        return command;
    }

    /** {@return that pipe, or standard output if this JVM was started in the usual way} It has no buffer, and hides no failure. */
    public static OutputStream open() {
        Integer descriptor = Integer.getInteger(PROPERTY);
        if (descriptor == null) {
            return new FileOutputStream(FileDescriptor.out);
        }
        try {
            return new FileOutputStream((FileDescriptor) RawFields.trustedLookup()
                    .findConstructor(FileDescriptor.class, methodType(void.class, int.class))
                    .invokeExact(descriptor.intValue()));
        } catch (Throwable e) {
            throw new IllegalStateException("can't open this process's output", e);
        }
    }
}
