package idem.cli.cluster;

import picocli.CommandLine.Command;

/** {@code idem cluster}, which only groups its subcommands. */
@Command(
        name = "cluster",
        description = "Make, start, stop, grow, shrink or recover a cluster that stays, and say who may use it.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            ClusterInitCommand.class,
            ClusterPermitCommand.class,
            ClusterTrainCommand.class,
            ClusterUpCommand.class,
            ClusterDownCommand.class,
            ClusterAddCommand.class,
            ClusterDrainCommand.class,
            ClusterRemoveCommand.class,
            ClusterRecoverCommand.class,
            ClusterSetCommand.class,
            ClusterIssueCommand.class,
            ClusterCertificatesCommand.class,
            ClusterRevokeCommand.class,
            ClusterRekeyCommand.class
        })
public final class ClusterCommand {}
