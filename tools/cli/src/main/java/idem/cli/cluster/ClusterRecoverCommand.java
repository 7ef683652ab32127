package idem.cli.cluster;

import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.command.JsonOption;
import idem.cli.command.Setup;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cli.connection.SubmissionLog;
import idem.cli.report.RecoveryReport;
import idem.cluster.client.KnownNodes;
import idem.cluster.ledger.Deletions;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.RunListing;
import idem.cluster.local.FoundingMark;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.LocalRoll;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.FoundRun;
import idem.cluster.recovery.Recovery;
import idem.cluster.recovery.UnfencedServersException;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.ConnectivityCheck;
import idem.cluster.transport.Role;
import idem.cluster.transport.Transport;
import idem.cluster.transport.TurnedAwayException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code idem cluster recover}. */
@Command(
        name = "recover",
        description = {
            "Rebuild the control group from the disks that survive, or give it back the runs that it has forgotten.",
            "First start `idem node` on each of those disks; a local cluster's nodes are started for you. If most voters"
                    + " survive, runs go on from where they were. Otherwise the old group ends for good, and they start again."
                    + " No saved result changes.",
            "Afterwards no run is deleted until `idem retention --confirm`."
        })
final class ClusterRecoverCommand extends Subcommand {
    private interface Note {
        void write() throws IOException;
    }

    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Mixin
    private JsonOption json = new JsonOption();

    @Parameters(
            paramLabel = "HOST:PORT",
            description = "Nodes to ask besides those that the cluster's folder and its nodes know of.")
    private List<String> others = new ArrayList<>();

    @Option(names = "--dry-run", description = "Only say what the running nodes hold, and what would be done.")
    private boolean dryRun;

    @Option(
            names = "--destroyed",
            split = ",",
            paramLabel = "HOST:PORT",
            description =
                    "Servers that are stopped, and will not run again before they can reach the recovered cluster. If that is"
                            + " false, there may be two clusters.")
    private List<String> destroyed = new ArrayList<>();

    @Override
    public Integer call() throws InterruptedException {
        ClusterConfig config = cluster.load();
        cluster.require(Role.NODE);
        List<Address> gone = Setup.attempt(this::nodesThatCannotGoOn);
        List<Address> named = Setup.attempt(this::namedAsDestroyed);
        List<Address> nodes = Setup.attempt(() -> nodesToAsk(config));
        try {
            SubmissionLog submitted = new SubmissionLog(cluster.folder());
            try (Recovery recovery = Recovery.inspect(config, nodes, named)) {
                if (!startsNodes()) {
                    refuseIfAnyAnswers(recovery.survivors().nodes());
                }
                var archive = new ArchiveInRecovery(
                        cluster.safeguards(), recovery.survivors().tombstones().safeguards(), stderr());
                recovery.consult(archive);
                recovery.recall(cluster.rememberedHolds().read());
                recovery.countAsDestroyed(gone);
                recovery.compareWith(cluster.memory().read());
                if (dryRun) {
                    return foretell(recovery);
                }
                int exitCode = carryOut(recovery, config, submitted);
                archive.repeatRevocations(cluster);
                return exitCode;
            }
        } catch (TurnedAwayException e) {
            throw CommandException.badUsage(String.valueOf(e.getMessage()));
        } catch (IOException e) {
            throw CommandException.runFailed(String.valueOf(e.getMessage()));
        }
    }

    private List<Address> nodesToAsk(ClusterConfig config) throws IOException, InterruptedException {
        List<Address> nodes =
                new ArrayList<>(others.stream().map(Address::parse).toList());
        nodes.addAll(new UnfinishedRecovery(cluster.folder()).nodes());
        if (FoundingMark.hasBeenUp(cluster.folder())) {
            nodes.addAll(LocalRoll.members(cluster.folder()));
            if (startsNodes()) {
                try (Transport transport = Transport.client(config.in(ClusterGeneration.FIRST))) {
                    ConnectivityCheck.requireThisProtocol(transport, nodes);
                    var calls = new Calls(transport);
                    refuseIfAnyAnswers(namedAsDestroyed().stream()
                            .filter(node -> calls.send(node, new Request.Identify(), Timeouts.ANSWER)
                                    .handle((_, silence) -> silence == null)
                                    .join())
                            .toList());
                }
                var options = new LocalOptions();
                options.recallSizeFrom(cluster.folder());
                LocalCluster.startSurvivors(
                                cluster.folder(),
                                options.forEachOf(config.founders().size()))
                        .forEach(stderr()::println);
            }
        } else {
            nodes.addAll(KnownNodes.forCommand(cluster.folder(), config).all());
        }
        return nodes;
    }

    private boolean startsNodes() {
        return !dryRun && FoundingMark.hasBeenUp(cluster.folder());
    }

    /** The operator is wrong about that node, and so may be about the others. */
    private void refuseIfAnyAnswers(List<Address> answering) {
        namedAsDestroyed().stream().filter(answering::contains).findFirst().ifPresent(node -> {
            throw CommandException.runFailed("the recovery is refused, since " + node
                    + " answers, and so is not destroyed; leave it out of --destroyed, or stop it for good");
        });
    }

    private List<Address> namedAsDestroyed() {
        return destroyed.stream().map(Address::parse).toList();
    }

    /** A local cluster's nodes share a machine and a folder, so none of them can miss the recovery and go on without it. */
    private List<Address> nodesThatCannotGoOn() throws IOException {
        List<Address> nodes = new ArrayList<>(namedAsDestroyed());
        if (FoundingMark.hasBeenUp(cluster.folder())) {
            nodes.addAll(LocalRoll.members(cluster.folder()));
            nodes.addAll(ClusterConfig.foundersIn(cluster.folder()));
        }
        return nodes;
    }

    private int foretell(Recovery recovery) {
        List<String> lines = new ArrayList<>(List.of("nothing was changed; without --dry-run, "
                + (recovery.needsNewGroup()
                        ? "these nodes would leave the old control group for good, and make a new one"
                        : "the control group would be kept, and be given any of these runs that it lacks")));
        try {
            recovery.requireFence();
        } catch (UnfencedServersException e) {
            lines.add("! as things stand, " + e.getMessage());
        }
        return print(new RecoveryReport(recovery.forecast(), List.of()), recovery, lines);
    }

    private int carryOut(Recovery recovery, ClusterConfig config, SubmissionLog submitted)
            throws IOException, InterruptedException {
        recovery.requireFence();
        var unfinished = new UnfinishedRecovery(cluster.folder());
        unfinished.begin(recovery.survivors().nodes(), stderr());
        Recovery.Report done =
                recovery.carryOut(Math.max(submitted.lastNumber(), ClusterConfig.lastRunIn(cluster.folder())));
        note(unfinished::end, "delete its file `recovering`");
        ClusterStatus status = done.status();
        cluster.memory().startOverAt(status);
        List<String> deeds = new ArrayList<>(changesOfNames(done));
        status.nodes().stream()
                .filter(NodeRecord::vanishedAhead)
                .forEach(disk -> deeds.add("did without the disk that was at " + disk.address()
                        + ", so the key of a run that only it knows may start another"));
        deeds.add((recovery.needsNewGroup() ? "made a new control group" : "kept the control group, which works")
                + " (voters: " + status.voters().size() + ", runs: "
                + status.runs().size() + "); the next run is number "
                + (status.lastRun() + 1));
        if (recovery.needsNewGroup()
                && done.found().runs().stream().anyMatch(run -> run.isUnfinished() && !run.isQueued())) {
            deeds.add(
                    "the runs that were running start again, and what they publish is compared with what they had saved");
        }
        deeds.add(Deletions.WHILE_SUSPENDED);
        note(
                () -> ClusterConfig.enter(cluster.folder(), status.generation()),
                "add the line era=" + status.generation() + " to its cluster.properties");
        note(
                () -> ClusterConfig.noteLastRun(cluster.folder(), status.lastRun()),
                "add the line last-run=" + status.lastRun() + " to its cluster.properties");
        // A local cluster finds each node's folder by its place among the founders.
        if (!FoundingMark.hasBeenUp(cluster.folder())
                && Collections.disjoint(config.founders(), done.found().nodes())
                && note(
                        () -> ClusterConfig.addFounders(cluster.folder(), status.voters()),
                        "none of the first nodes is left, so every client and node needs the line founders="
                                + Stream.concat(status.voters().stream(), config.founders().stream())
                                        .distinct()
                                        .map(Address::toString)
                                        .collect(Collectors.joining(","))
                                + " at the end of its cluster.properties")) {
            deeds.add("none of the first nodes is left, so " + cluster.folder() + " now names the new voters too;"
                    + " copy it to every client and node");
        }
        List<SubmissionLog.Submission> lost = submitted.forgottenBy(status);
        note(() -> submitted.strikeOut(lost), "commands will go on warning of the lost runs");
        return print(
                new RecoveryReport(
                        done.kept(),
                        lost.stream()
                                .map(run -> run.number() + " (" + run.identity() + ")")
                                .toList()),
                recovery,
                deeds);
    }

    /** Tells of the runs that have lost their numbers or keys to others. */
    private static List<String> changesOfNames(Recovery.Report done) {
        Map<String, Long> oldNumbers = new HashMap<>();
        done.found().runs().stream()
                .map(FoundRun::listing)
                .forEach(old -> oldNumbers.put(old.identity(), old.number()));
        Map<String, Long> firstByKey = new HashMap<>();
        List<String> changes = new ArrayList<>();
        for (RunStatus run : done.status().runs()) {
            long old = oldNumbers.getOrDefault(run.identity(), RunListing.NO_NUMBER);
            if (old != run.id() && old != RunListing.NO_NUMBER) {
                changes.add("run " + run.identity() + " is now run " + run.id() + ", since another has its number");
            }
            String key = run.origin().booking().key();
            Long first = key.isEmpty() ? null : firstByKey.putIfAbsent(key, run.id());
            if (first != null) {
                changes.add("run " + run.id() + " has the same key as run " + first + ", which that key now names");
            }
        }
        return changes;
    }

    /** The recovery is over, and its report is made only once, so nothing may come in the way of that. */
    private boolean note(Note note, String remedy) {
        try {
            note.write();
            return true;
        } catch (IOException e) {
            stderr().println("warning: could not note the recovery in " + cluster.folder() + "; " + remedy);
            return false;
        }
    }

    private int print(RecoveryReport report, Recovery recovery, List<String> deeds) {
        json.print(
                Stream.concat(report.lines().stream(), deeds.stream())
                        .collect(Collectors.joining(System.lineSeparator())),
                report.json()
                        .put("new_group", recovery.needsNewGroup())
                        .put("dry_run", dryRun)
                        .put("done", deeds));
        return ExitCode.DONE;
    }
}
