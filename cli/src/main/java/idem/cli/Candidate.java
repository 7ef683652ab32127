package idem.cli;

import idem.cli.manifest.Provenance;
import idem.cluster.client.ClusterClient;
import idem.cluster.store.Sha256;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A program that has passed the check, with what a cluster records of its origin.
 *
 * @param jar empty for a bundled example, which its name identifies
 * @param checkNs how long it took to get this far, which counts as part of the submission
 */
record Candidate(String name, CheckedProgram program, byte[] jar, Map<String, String> inputHashes, long checkNs) {
    static Candidate of(ProgramOptions options) throws IOException {
        long startNs = System.nanoTime();
        CompletableFuture<Map<String, String>> hashes = CompletableFuture.supplyAsync(options::inputHashes);
        CheckedProgram program = options.check();
        return new Candidate(options.name(), program, options.jarBytes(), hashes.join(), System.nanoTime() - startNs);
    }

    /** Says what a run of this program in this process is made from. */
    Provenance provenance() {
        return new Provenance(
                name,
                Sha256.of(jar),
                Sha256.ofAll(program.classes().values()),
                Runtime.version().toString(),
                inputHashes);
    }

    SubmittedRun submitTo(ClusterClient client) {
        long startNs = System.nanoTime() - checkNs;
        return new SubmittedRun(client, client.submit(name, program, jar, inputHashes), name, startNs);
    }
}
