package idem.cluster.node.disk;

import idem.cluster.client.KnownNodes;
import idem.cluster.consensus.ratis.ProgressFile;
import idem.cluster.consensus.ratis.RestartMarkerFile;
import idem.cluster.consensus.ratis.VoterFolders;
import idem.cluster.node.NodeSettings;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterId;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.BadSetupException;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.DistinctLog;
import idem.cluster.transport.Secrets;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cluster's folder on a node's machine up to date, for the commands and the nodes that start from it later. Nothing
 * waits for it. A node that has a folder for its state keeps the notes there instead, and one that may
 * not write to the cluster's keeps them in its user's home.
 */
public final class ClusterNotes {
    private interface Note {
        void write(Path into) throws IOException;
    }

    private final ClusterConfig config;
    private final @Nullable Path folder;
    private final boolean inStateFolder;
    private final Optional<Path> generationInMemory;
    private final Address address;
    private final Loop loop;
    private final DistinctLog log = new DistinctLog();
    private List<Address> voters = List.of();

    public ClusterNotes(NodeSettings settings, Loop loop) {
        config = settings.config();
        address = settings.address();
        this.loop = loop;
        generationInMemory = generationInMemory(settings);
        Path shared = config.folder();
        Path own = settings.state() == null && shared != null && !Files.isWritable(shared)
                ? settings.spareFolder()
                : settings.state();
        inStateFolder = own != null;
        folder = inStateFolder ? own : shared;
    }

    /** Returns the latest generation that is noted outside a node's data folder. The machine's memory has it even if all folders have gone back. */
    public static ClusterGeneration latestGeneration(NodeSettings settings, DataFolder data) {
        Optional<ClusterGeneration> inState = Optional.ofNullable(settings.state())
                .or(() -> Optional.ofNullable(settings.spareFolder()))
                .map(state -> new GenerationNote(state, settings.config())
                        .read(data.identity().history() != 0));
        return Stream.concat(inState.stream(), generationInMemory(settings).flatMap(GenerationNote::readFile).stream())
                .reduce(settings.config().generation(), (known, noted) -> noted.isAfter(known) ? noted : known);
    }

    private static Optional<Path> generationInMemory(NodeSettings settings) {
        return Optional.ofNullable(settings.memory())
                .map(memory -> RestartMarkerFile.generationFile(memory, settings.config(), settings.address()));
    }

    /** Says whether a founder is noted, outside its data folder, to have joined this cluster. One that would begin it also asks the others. */
    public static boolean hasBegun(NodeSettings settings) throws IOException {
        boolean wouldBegin = !DataFolder.hasBeenUsed(settings.data())
                && VoterId.founding(settings.config()).stream()
                        .anyMatch(voter -> voter.address().equals(settings.address()));
        return Stream.of(settings.stateFolder(), settings.spareFolder())
                        .filter(Objects::nonNull)
                        .anyMatch(folder -> new FoundingNote(folder, settings.config()).exists())
                || (wouldBegin && isKnownElsewhereToHaveBegun(settings));
    }

    /** Fails for a server that could not note its progress, since it could never tell that its data folder has been restored. */
    public static void prepareProgress(NodeSettings settings, DataFolder data) throws IOException {
        ProgressFile progress = settings.notesIn(data.generation()).progress();
        if (!settings.worker() && !progress.isPermitted()) {
            throw new BadSetupException(
                    "a server notes its progress outside its data folder, to notice if that is restored, and may not write to "
                            + settings.stateFolder() + "; allow that, or name another folder with --state");
        }
        if (!settings.worker()) {
            progress.keepRoom();
        }
        if (data.wasImported() && progress.deleteIfAbandoned(VoterFolders.watermarkIn(data.watermark()))) {
            new RestartMarkerFile(settings.memory(), settings.config(), settings.address(), data.generation()).delete();
        }
    }

    private static boolean isKnownElsewhereToHaveBegun(NodeSettings settings) throws IOException {
        ClusterConfig config = settings.config();
        List<Address> others = knownNodes(settings).stream()
                .filter(node -> !node.equals(settings.address()))
                .toList();
        if (others.isEmpty()) {
            return false;
        }
        try (Transport transport = Transport.client(config.in(ClusterGeneration.FIRST))) {
            var calls = new Calls(transport);
            List<CompletableFuture<Boolean>> answers = others.stream()
                    .map(node -> calls.send(node, new Request.Survey("", null), Timeouts.SLOW_ANSWER)
                            .handle((reply, _) -> reply instanceof Reply.Surveyed disk
                                    && !disk.watermark().equals(CommitWatermark.NONE)))
                    .toList();
            return answers.stream().anyMatch(CompletableFuture::join);
        }
    }

    public static List<Address> knownNodes(NodeSettings settings) {
        return Stream.of(
                        settings.state(),
                        settings.spareFolder(),
                        settings.config().folder())
                .filter(Objects::nonNull)
                .flatMap(folder -> new KnownNodes(folder, settings.config()).all().stream())
                .distinct()
                .toList();
    }

    /** A data folder that is lost does not know that the cluster has begun, nor one from before a recovery of that. */
    public void joinedIn(ClusterGeneration generation) {
        if (config.founders().contains(address)) {
            write(into -> new FoundingNote(into, config).create());
        }
        if (generation.isAfter(ClusterGeneration.FIRST)) {
            generationInMemory.ifPresent(memory -> write(memory, file -> GenerationNote.writeFile(file, generation)));
        }
        if (generation.isAfter(config.generation()) && inStateFolder) {
            write(into -> new GenerationNote(into, config).write(generation));
        } else if (generation.isAfter(config.generation())) {
            write(into -> ClusterConfig.enter(into, generation));
        }
    }

    public void votersAre(List<Address> latest) {
        if (!latest.equals(voters) && !config.founders().containsAll(latest)) {
            voters = latest;
            // A recovery may have named other founders since the node started.
            write(into -> new KnownNodes(into, config.folder() == null ? config : ClusterConfig.load(config.folder()))
                    .add(latest));
        }
    }

    private void write(Note note) {
        if (folder != null) {
            write(folder, into -> note.write(inStateFolder ? Secrets.createPrivateFolder(into) : into));
        }
    }

    private void write(Path into, Note note) {
        var _ = loop.offload(() -> {
            try {
                note.write(into);
            } catch (IOException e) {
                log.report("could not keep " + into + " up to date: " + e);
            }
            return into;
        });
    }
}
