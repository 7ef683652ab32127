package idem.cli;

import picocli.CommandLine.Command;

/** {@code idem cluster}, which only groups its subcommands. */
@Command(
        name = "cluster",
        description = "Make, start or stop a cluster that stays.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {ClusterInitCommand.class, ClusterUpCommand.class, ClusterDownCommand.class})
final class ClusterCommand {}
