package idem.cli.results;

import idem.cli.command.CommandException;
import idem.cluster.local.LocalRoll;
import idem.cluster.node.disk.DiskReader;
import idem.cluster.protocol.DiskContents;
import idem.cluster.recovery.DiskInventory;
import idem.cluster.recovery.FoundRun;
import idem.cluster.transport.ClusterConfig;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Nodes' data folders on this machine, read with no cluster up. */
final class DataFolders {
    private final List<DiskReader> disks = new ArrayList<>();
    private final DiskInventory findings = new DiskInventory();

    /** Takes data folders, and local clusters' folders, which stand for those of all their nodes. */
    DataFolders(List<Path> folders) throws IOException {
        for (Path folder : folders) {
            List<Path> roots = ClusterConfig.existsIn(folder) ? LocalRoll.dataFolders(folder) : List.of();
            List<DiskReader> found = Stream.concat(Stream.of(folder), roots.stream())
                    .map(DiskReader::new)
                    .filter(DiskReader::isDataFolder)
                    .toList();
            if (found.isEmpty()) {
                throw CommandException.badUsage(
                        folder + " holds no node's data; name the folder that was given to `idem node --data`");
            }
            disks.addAll(found);
        }
    }

    /** Warns of whatever can't be read, and fails only if no folder can. */
    List<FoundRun> runs(PrintWriter err) throws IOException {
        List<IOException> failures = new ArrayList<>();
        Map<Integer, Path> byCluster = new LinkedHashMap<>();
        for (int disk = 0; disk < disks.size(); disk++) {
            try {
                DiskContents contents = disks.get(disk).contents();
                contents.unreadable()
                        .forEach(what ->
                                err.println("warning: could not read all of " + what + ", so it may know of more"));
                Path root = disks.get(disk).root();
                disks.get(disk).cluster().ifPresent(cluster -> byCluster.putIfAbsent(cluster, root));
                findings.add(disk, contents);
            } catch (IOException e) {
                failures.add(e);
            }
        }
        if (byCluster.size() > 1) {
            throw CommandException.badUsage(
                    byCluster.values().stream().map(Path::toString).collect(Collectors.joining(" and "))
                            + " belong to different clusters; name the folders of one at a time");
        }
        if (failures.size() == disks.size()) {
            throw failures.getFirst();
        }
        failures.forEach(failure -> err.println("warning: left out a folder: " + failure.getMessage()));
        seek(findings.unfound());
        return findings.runs();
    }

    /** Reads the blobs of one of the {@link #runs}, and returns it with other copies in the place of the corrupt ones, or with those missing. */
    FoundRun verified(FoundRun found) {
        Set<String> tried = new HashSet<>();
        for (FoundRun run = found; ; ) {
            List<BlobRef> corrupt = run.listing()
                    .blobs()
                    .filter(blob -> !blob.holders().isEmpty() && tried.add(blob.sha256()))
                    .filter(blob -> read(blob).isEmpty())
                    .toList();
            if (corrupt.isEmpty()) {
                return run;
            }
            seek(corrupt);
            run = findings.runs().stream()
                    .filter(other ->
                            other.listing().identity().equals(found.listing().identity()))
                    .findAny()
                    .orElseThrow();
        }
    }

    private void seek(List<BlobRef> blobs) {
        List<String> hashes = blobs.stream().map(BlobRef::sha256).toList();
        for (int disk = 0; disk < disks.size(); disk++) {
            findings.correct(disk, blobs, Set.copyOf(disks.get(disk).intact(hashes)));
        }
    }

    /** Reads a blob that has just been found intact. */
    byte[] readFound(BlobRef blob) {
        return read(blob)
                .orElseThrow(() -> CommandException.runFailed(
                        "blob " + blob.sha256() + " has just gone from these folders; try again"));
    }

    /** Returns the first intact copy of a blob that {@link #runs} named. */
    Optional<byte[]> read(BlobRef blob) {
        return blob.holders().stream()
                .flatMap(disk -> disks.get(disk).read(blob).stream())
                .findFirst();
    }
}
