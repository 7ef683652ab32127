package idem.cli;

import picocli.CommandLine.Command;

/** {@code idem cluster}, which only groups its subcommands. */
@Command(
        name = "cluster",
        description = "Make, start, stop, grow, shrink or recover a cluster that stays.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            ClusterInitCommand.class,
            ClusterTrainCommand.class,
            ClusterUpCommand.class,
            ClusterDownCommand.class,
            ClusterAddCommand.class,
            ClusterDrainCommand.class,
            ClusterRemoveCommand.class,
            ClusterRecoverCommand.class
        })
final class ClusterCommand {}
