package idem.cluster.consensus.ratis;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.RunStarts;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.VoterId;
import idem.cluster.transport.Address;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import idem.engine.wire.MalformedException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a replica's files say, read without a server and without changing them. It keeps what came before any
 * damage, and the {@link LaterSubmissions}.
 *
 * @param tombstones only those that are known to have been committed, since any other might take a run that the cluster has kept
 * @param nodes the addresses of the cluster's members, and of the node for which its group has halted
 * @param mayVote see {@link idem.cluster.ledger.Roster#mayVote}
 * @param lastRun the highest number that it has given out or skipped, perhaps without a commit
 * @param recoveredAtMs see {@link idem.cluster.ledger.LeaderHistory#recoveredAtMs}
 * @param unreadable the files that could not be read to their ends
 */
public record OfflineVoterReader(
        List<RunListing> runs,
        RunStarts starts,
        Tombstones tombstones,
        List<Address> nodes,
        Map<Address, Boolean> mayVote,
        long lastRun,
        long recoveredAtMs,
        List<String> unreadable) {
    private static final Pattern SNAPSHOT = Pattern.compile("snapshot\\.\\d+_(\\d{1,18})");
    private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_)?(\\d{1,18})(?:-\\d+)?");
    private static final Pattern CUT = Pattern.compile(TornTail.CUT + "(\\d{1,18})");
    private static final SizeInBytes LARGEST_ENTRY = SizeInBytes.valueOf("32MB");
    private static final int MOST_READINGS = 8;

    /** Where Ratis gathers a snapshot that the leader is sending. */
    private static final String ARRIVING = "tmp" + File.separator + "snapshot-";

    private static final Logger LOG = LoggerFactory.getLogger(OfflineVoterReader.class);

    /** Reads each replica in a node's folder of replicas. */
    public static List<OfflineVoterReader> readAll(Path replicas) {
        return readAll(replicas, run -> run);
    }

    /** Does the same, but keeps only what is {@code wanted} of each run. */
    public static List<OfflineVoterReader> readAll(Path replicas, UnaryOperator<RunListing> wanted) {
        return foldersIn(replicas).map(replica -> read(replica, wanted)).toList();
    }

    public static boolean existsIn(Path replicas) {
        return foldersIn(replicas).findAny().isPresent();
    }

    private static Stream<Path> foldersIn(Path replicas) {
        File[] folders = Objects.requireNonNullElse(replicas.toFile().listFiles(), new File[0]);
        return Stream.of(folders)
                .filter(folder -> VoterId.isId(folder.getName()))
                .map(File::toPath);
    }

    /** A running replica appends, rolls and purges while it is read. So only what stops two readings at the same entry counts as damage. */
    private static OfflineVoterReader read(Path replica, UnaryOperator<RunListing> wanted) {
        List<Object> lastObstacle = List.of();
        for (int readings = 1; ; readings++) {
            Replay replay = replay(replica);
            List<Object> obstacle = List.of(replay.unreadable, replay.nextIndex);
            if (replay.unreadable.isEmpty() || obstacle.equals(lastObstacle) || readings == MOST_READINGS) {
                return of(replay, wanted);
            }
            lastObstacle = obstacle;
        }
    }

    private static Replay replay(Path replica) {
        List<Path> files = VoterFolders.contents(replica).stream()
                .filter(file -> !replica.relativize(file).toString().contains(ARRIVING))
                .toList();
        Replay replay = new Replay();
        for (Numbered snapshot : numbered(files, SNAPSHOT).reversed()) {
            if (replay.startFrom(snapshot.file(), snapshot.index())) {
                break;
            }
        }
        numbered(files, SEGMENT).forEach(segment -> replay.follow(segment.file()));
        numbered(files, CUT).forEach(cut -> replay.salvage(cut.file()));
        return replay;
    }

    private static OfflineVoterReader of(Replay replay, UnaryOperator<RunListing> wanted) {
        return new OfflineVoterReader(
                RunListing.gatherByRun(Stream.of(
                                replay.atSnapshot.runs().stream().map(RunRecord::listing),
                                replay.ledger.runs().stream().map(OfflineVoterReader::unlessUncommitted),
                                replay.recovered.stream())
                        .flatMap(parts -> parts.map(wanted))),
                RunStarts.in(replay.ledger).plus(replay.later.starts()),
                replay.committed,
                Stream.of(
                                replay.ledger.roster().disks().stream()
                                        .filter(NodeRecord::isAskedInRecovery)
                                        .map(NodeRecord::address),
                                replay.ledger.roster().missed().stream(),
                                Stream.ofNullable(
                                        replay.ledger.roster().leaderHistory().forkedAt()))
                        .flatMap(nodes -> nodes)
                        .toList(),
                replay.ledger.roster().mayVote(),
                replay.ledger.lastRun(),
                replay.ledger.roster().leaderHistory().recoveredAtMs(),
                replay.unreadable);
    }

    /**
     * A log does not say how much of it was committed. But a coordinator acts only on what was: it places a run only once
     * that has its number, and finishes it only once all of its results are saved.
     */
    static RunListing unlessUncommitted(RunRecord run) {
        RunListing listing = run.listing();
        long number = run.state().execution().hasBegun() ? run.id() : RunListing.NO_NUMBER;
        if (run.state().phase() != Phase.FINISHED) {
            return new RunListing(
                    number,
                    run.identity(),
                    listing.origin(),
                    null,
                    List.of(),
                    listing.results(),
                    run.lifecycle().withSerialInDoubt(number == RunListing.NO_NUMBER));
        }
        RunListing.Stop stop = Objects.requireNonNull(listing.stop()).unconfirmed();
        return new RunListing(
                number,
                run.identity(),
                listing.origin(),
                stop,
                listing.confirmed(),
                listing.unconfirmed(),
                run.lifecycle());
    }

    /** A backup that was copied over the folder may have brought back an open segment, whose closed one comes first. */
    private static List<Numbered> numbered(List<Path> files, Pattern pattern) {
        List<Numbered> found = new ArrayList<>();
        for (Path file : files) {
            Matcher name = pattern.matcher(file.toFile().getName());
            if (name.matches()) {
                found.add(new Numbered(Long.parseLong(name.group(1)), file));
            }
        }
        found.sort(Comparator.comparingLong(Numbered::index).thenComparing(Numbered::file));
        return found;
    }

    private record Numbered(long index, Path file) {}

    private static final class Replay {
        private final List<String> unreadable = new ArrayList<>();

        private Ledger atSnapshot = Ledger.EMPTY;

        private Ledger ledger = Ledger.EMPTY;

        private final LaterSubmissions later = new LaterSubmissions();

        private long nextIndex;

        private long termOfLastProposal;

        /** The last entry that was read, on either side of any damage. */
        private LogEntryProto last = LogEntryProto.getDefaultInstance();

        /** The numbers of the runs that recoveries have restored. None ends before those have been committed. */
        private List<RunListing> recovered = List.of();

        private Tombstones committed = Tombstones.NONE;

        /** The tombstones as they stood when each run got its number. */
        private final Map<Long, Tombstones> beforeRun = new HashMap<>();

        boolean startFrom(Path snapshot, long lastIndex) {
            try {
                ledger = SealedFile.read(snapshot, LedgerMachine.LEDGERS);
                atSnapshot = ledger;
                committed = ledger.deletions().tombstones();
                nextIndex = lastIndex + 1;
                return true;
            } catch (IOException | MalformedException e) {
                LOG.warn("{} can't be read: {}", snapshot, e.toString());
                unreadable.add(snapshot.toString());
                return false;
            }
        }

        void follow(Path segment) {
            try {
                LogSegment.readSegmentFile(
                        segment.toFile(),
                        LogSegmentPath.matchLogSegment(segment).getStartEnd(),
                        LARGEST_ENTRY,
                        RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
                        null,
                        this::apply);
            } catch (IOException | RuntimeException e) {
                LOG.warn("{} can't be read to its end: {}", segment, e.toString());
                unreadable.add(segment.toString());
                salvage(segment);
            }
        }

        void salvage(Path file) {
            try {
                new SegmentBytes(Files.readAllBytes(file)).wholeEntries().forEach(this::applyAfterGap);
            } catch (IOException | MalformedException e) {
                LOG.warn("nothing more can be had from {}: {}", file, e.toString());
            }
        }

        /** What was cut from a log no longer counts once that log has gone on in a later term. */
        private void applyAfterGap(LogEntryProto logged) {
            if (logged.getIndex() >= Math.max(nextIndex, last.getIndex() + 1) && logged.getTerm() >= last.getTerm()) {
                last = logged;
                if (logged.hasStateMachineLogEntry()) {
                    LedgerMachine.entryOf(logged).ifPresent(entry -> {
                        later.apply(entry, ledger);
                        takeTombstonesOf(entry);
                    });
                }
            }
        }

        private void apply(LogEntryProto logged) {
            if (logged.getIndex() == nextIndex) {
                if (logged.hasStateMachineLogEntry()) {
                    // A leader takes no proposal until all that its log has of earlier terms is committed.
                    if (logged.getTerm() > termOfLastProposal) {
                        termOfLastProposal = logged.getTerm();
                        committed = ledger.deletions().tombstones();
                    }
                    LedgerMachine.entryOf(logged).ifPresent(this::apply);
                }
                nextIndex++;
                last = logged;
            } else {
                applyAfterGap(logged);
            }
        }

        private void takeTombstonesOf(Entry entry) {
            if (entry instanceof Entry.AddTombstones(Tombstones repeated)) {
                committed = committed.plus(repeated);
            }
        }

        private void apply(Entry entry) {
            takeTombstonesOf(entry);
            Tombstones before = ledger.deletions().tombstones();
            ledger = ledger.apply(entry);
            beforeRun.putIfAbsent(ledger.lastRun(), before);
            // A run is placed only once the entry that gave it its number is committed.
            if (entry instanceof Entry.Advance advance && advance.command() instanceof RunCommand.Reassign) {
                committed = committed.plus(beforeRun.getOrDefault(advance.run(), Tombstones.NONE));
            }
            if (entry instanceof Entry.EndRecovery) {
                recovered = ledger.runs().stream()
                        .filter(run -> run.state().plan().sha256().isEmpty())
                        .map(run -> run.listing().only(List.of(), List.of()))
                        .toList();
            }
        }
    }
}
