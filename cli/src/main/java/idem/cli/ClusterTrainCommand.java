package idem.cli;

import idem.cluster.local.StartCache;
import picocli.CommandLine.Command;

/** {@code idem cluster train}. */
@Command(
        name = "train",
        description = {
            "Make a cache of classes beside Idem's jars, with which nodes start and warm up sooner.",
            "Do this before copying the jars to other machines."
        })
final class ClusterTrainCommand extends Subcommand {
    @Override
    public Integer call() {
        StartCache cache = StartCache.ofThisBuild()
                .orElseThrow(
                        () -> CommandException.badUsage("Idem is not running from its jars; start it with ./idem"));
        Setup.attempt(() -> {
            Training.make(cache, true);
            return cache;
        });
        stdout().println("wrote " + cache.file());
        return ExitCode.DONE;
    }
}
