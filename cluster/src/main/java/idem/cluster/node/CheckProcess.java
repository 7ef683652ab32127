package idem.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.engine.plan.SecondCheck;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Does the {@link SecondCheck} of a large program in a process of its own. On a small leader it would otherwise fill the
 * heap, which the control group and other runs need.
 *
 * <pre>
 * standard input:  the plan's length:4 | plan | originals
 * standard output: the objection, if the exit code says that there is one
 * </pre>
 */
final class CheckProcess {
    /** For each byte of deflated class files. EJML, which took most, needed about 250. */
    private static final long HEAP_BYTES_PER_BYTE = 500;

    private static final long LEAST_HEAP_BYTES = 256 << 20;

    /** A node's own heap does for a check that needs no more than one such part of it. */
    private static final int HEAP_PARTS = 8;

    private static final int OBJECTS = 3;

    private CheckProcess() {}

    public static void main(String[] arguments) throws IOException {
        var in = new DataInputStream(System.in);
        byte[] plan = in.readNBytes(in.readInt());
        Optional<String> objection = SecondCheck.objectionTo(plan, in.readAllBytes());
        System.out.write(objection.orElse("").getBytes(UTF_8));
        System.out.flush();
        System.exit(objection.isPresent() ? OBJECTS : 0);
    }

    /** Says why a plan must not run, if so, for a node that has {@code heapBytes}. It blocks. */
    static Optional<String> objectionTo(byte[] plan, byte[] originals, long heapBytes) throws InterruptedException {
        long neededBytes = HEAP_BYTES_PER_BYTE * originals.length;
        if (neededBytes <= heapBytes / HEAP_PARTS) {
            return SecondCheck.objectionTo(plan, originals);
        }
        try {
            return ask(start(Math.max(LEAST_HEAP_BYTES, 2 * neededBytes)), plan, originals);
        } catch (IOException e) {
            return Optional.of(
                    "the leader could not run a process for it (" + e.getMessage() + "); give nodes a larger heap");
        }
    }

    private static Process start(long heapBytes) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx" + (heapBytes >> 20) + "m",
                        "-XX:+UseSerialGC",
                        "-Xlog:disable",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-cp",
                        System.getProperty("java.class.path"),
                        CheckProcess.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    private static Optional<String> ask(Process process, byte[] plan, byte[] originals)
            throws IOException, InterruptedException {
        try {
            try (var out = new DataOutputStream(process.getOutputStream())) {
                out.writeInt(plan.length);
                out.write(plan);
                out.write(originals);
            }
            String objection = new String(process.getInputStream().readAllBytes(), UTF_8);
            return switch (process.waitFor()) {
                case 0 -> Optional.empty();
                case OBJECTS -> Optional.of(objection);
                default -> throw new IOException("it ended with exit code " + process.exitValue());
            };
        } finally {
            process.destroyForcibly();
        }
    }
}
