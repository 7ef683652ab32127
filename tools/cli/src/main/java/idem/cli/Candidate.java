package idem.cli;

import idem.cli.manifest.Provenance;
import idem.cluster.client.ClusterClient;
import idem.cluster.store.Sha256;
import idem.cluster.transport.Build;
import idem.verifier.program.CheckedProgram;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;

/**
 * A program that has passed the check, with what a cluster records of its origin.
 *
 * @param jar empty for a bundled example, which its name identifies
 * @param checkNs how long it took to get this far, which counts as part of the submission
 */
record Candidate(String name, CheckedProgram program, byte[] jar, Map<String, String> inputHashes, long checkNs) {
    static Candidate of(ProgramOptions options) {
        long startNs = System.nanoTime();
        byte[] jar = options.jarBytes();
        CheckedProgram program = options.check();
        if (!Arrays.equals(jar, options.jarBytes())) {
            throw CommandException.badUsage(
                    options.name() + " changed while it was checked; try again once it is built");
        }
        return new Candidate(options.name(), program, jar, options.inputHashes(), System.nanoTime() - startNs);
    }

    /** Says what a run of this program in this process is made from. */
    Provenance provenance() {
        return new Provenance(
                name,
                Sha256.of(jar),
                Sha256.ofAll(program.classes().values()),
                Runtime.version().toString(),
                Build.describe(),
                inputHashes);
    }

    SubmittedRun submitTo(ClusterClient client, UUID identity) {
        long startNs = System.nanoTime() - checkNs;
        long id = client.submit(identity, name, program, jar, inputHashes);
        return new SubmittedRun(client, id, identity.toString(), this, startNs);
    }
}
