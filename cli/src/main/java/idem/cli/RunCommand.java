package idem.cli;

import idem.cluster.client.ClusterClient;
import idem.cluster.local.Lifetime;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem run}. */
@Command(
        name = "run",
        description = "Start node processes here, run a program on them, fetch its results, and stop them.")
final class RunCommand extends Subcommand {
    @Mixin
    private ProgramOptions program = new ProgramOptions();

    @Mixin
    private OutOption out = new OutOption();

    @Mixin
    private ManifestOption manifest = new ManifestOption();

    @Mixin
    private LocalOptions local = new LocalOptions();

    @Mixin
    private JsonOption json = new JsonOption();

    @Option(
            names = "--keep",
            paramLabel = "DIR",
            description = "Make this the cluster's folder, and leave the nodes' logs and data in it.")
    private @Nullable Path keep;

    @Override
    public Integer call() throws IOException {
        NodeOptions options = local.forEachOf(local.nodes());
        // A program that is refused should not have to wait for a cluster.
        Candidate candidate = Candidate.of(program);
        manifest.prepare(out);
        out.prepare();
        try (var _ = new LastWords(stderr(), "interrupted; the results in " + out.folder() + " may be incomplete");
                LocalCluster cluster = Setup.attempt(() -> start(options));
                ClusterClient client = ClusterClient.connect(cluster.config())) {
            return candidate
                    .submitTo(client)
                    .follow(out, manifest, stderr())
                    .print(stderr(), json, out.folder().toString());
        }
    }

    private LocalCluster start(NodeOptions options) throws IOException, InterruptedException {
        Training.beforeStarting(local.nodes());
        return keep == null
                ? LocalCluster.start(local.nodes(), options)
                : LocalCluster.start(keep, local.forEachOf(local.foundersIn(keep)), Lifetime.TIED);
    }
}
