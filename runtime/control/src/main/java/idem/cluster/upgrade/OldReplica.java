package idem.cluster.upgrade;

import idem.cluster.consensus.ratis.RatisSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Converts a voter's files. Its vote, its latest sound snapshot and each entry after that keep their terms and indexes. So
 * Raft settles the differences between the voters' logs afterwards, as it would after any restart.
 */
final class OldReplica {
    private static final String GROUP = "00000000-0000-0000-0000-000000000001";
    private static final Pattern SNAPSHOT = Pattern.compile("snapshot\\.\\d+_(\\d{1,18})");
    private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_)?(\\d{1,18})(?:-\\d+)?");
    private static final String OPEN = "log_inprogress_";

    private record Numbered(long index, Path file) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Converted(byte @Nullable [] snapshot, List<LogEntryProto> entries) {}

    private final Path folder;
    private final Path log;
    private final List<LogEntryProto> entries = new ArrayList<>();
    private @Nullable Numbered snapshot;
    private byte @Nullable [] ledger;
    private boolean damaged;

    private OldReplica(Path folder) {
        this.folder = folder;
        this.log = folder.resolve(GROUP).resolve("current");
    }

    static void convert(Path folder, Draft draft) throws IOException {
        draft.putFolder(folder);
        draft.convertMirrored(folder.resolve("vote"), "VoteFile.Vote");
        Draft.readMirrored(folder.resolve("voters"))
                .ifPresent(voters -> draft.putMirrored(folder.resolve("voters"), voters));
        for (String flag : List.of("spoilt", "remade")) {
            if (!Files.notExists(folder.resolve(flag))) {
                draft.put(folder.resolve(flag), new byte[0]);
            }
        }
        OldReplica replica = new OldReplica(folder);
        replica.read();
        replica.write(OldDecoder.byAnyLayout(replica::converted), draft);
    }

    private void read() throws IOException {
        List<Numbered> snapshots = numbered(folder.resolve(GROUP).resolve("sm"), SNAPSHOT);
        for (Numbered candidate : snapshots.reversed()) {
            Optional<byte[]> sound = Draft.readSealed(candidate.file());
            if (sound.isPresent()) {
                snapshot = candidate;
                ledger = sound.get();
                break;
            }
        }
        long lastLogged = -1;
        boolean endIsDamaged = false;
        for (Numbered file : numbered(log, SEGMENT)) {
            Segment segment =
                    Segment.read(file.file(), file.file().toFile().getName().startsWith(OPEN));
            endIsDamaged = segment.damaged();
            for (LogEntryProto entry : segment.entries()) {
                lastLogged = entry.getIndex();
                if (lastLogged == nextIndex()) {
                    entries.add(entry);
                } else if (lastLogged >= firstIndex()) {
                    // There is a gap, or a backup was copied over the folder.
                    damaged = true;
                }
            }
        }
        long reached = lastLogged < 0 ? firstIndex() - 1 : lastLogged;
        damaged |= endIsDamaged
                || (!snapshots.isEmpty() && reached < snapshots.getLast().index());
    }

    private long firstIndex() {
        return snapshot == null ? 0 : snapshot.index() + 1;
    }

    private long nextIndex() {
        return firstIndex() + entries.size();
    }

    private Converted converted(Layout layout) {
        OldLedger state = new OldLedger(layout);
        byte[] newLedger =
                ledger == null ? null : Format4.encode(state.startFrom(OldDecoder.decode(layout, "Ledger", ledger)));
        List<LogEntryProto> newEntries = new ArrayList<>();
        for (LogEntryProto logged : entries) {
            LogEntryProto.Builder next = logged.toBuilder();
            if (logged.hasStateMachineLogEntry()) {
                Struct proposal = OldDecoder.decode(
                        layout,
                        "LedgerMachine.Proposal",
                        logged.getStateMachineLogEntry().getLogData().toByteArray());
                boolean counts = proposal.number("term") == logged.getTerm();
                Struct entry = counts ? state.apply(proposal.part("entry")) : OldLedger.NO_CHANGE;
                next.getStateMachineLogEntryBuilder()
                        .setLogData(ByteString.copyFrom(Format4.encode(proposal.with("entry", entry))));
            }
            newEntries.add(next.build());
        }
        return new Converted(newLedger, newEntries);
    }

    /** Ratis begins a segment with each term. A replica that was damaged is left so, and the group then replaces it. */
    private void write(Converted converted, Draft draft) throws IOException {
        if (snapshot != null && converted.snapshot() != null) {
            draft.putSealed(snapshot.file(), converted.snapshot());
        }
        List<LogEntryProto> term = new ArrayList<>();
        long first = firstIndex();
        for (LogEntryProto entry : converted.entries()) {
            if (entry.getStateMachineLogEntry().getLogData().size() > RatisSettings.MOST_ENTRY_BYTES) {
                throw new IOException("entry " + entry.getIndex() + " of its log would be too large");
            }
            if (!term.isEmpty() && term.getLast().getTerm() != entry.getTerm()) {
                draft.put(
                        log.resolve("log_" + first + "-" + (entry.getIndex() - 1)), new Segment(term, false).encode());
                term.clear();
                first = entry.getIndex();
            }
            term.add(entry);
        }
        if (!term.isEmpty() || damaged) {
            draft.put(log.resolve(OPEN + first), new Segment(term, damaged).encode());
        }
        if (damaged) {
            draft.noteDamaged(folder);
        }
    }

    private static List<Numbered> numbered(Path parent, Pattern names) throws IOException {
        List<Numbered> found = new ArrayList<>();
        for (Path file : Draft.list(parent)) {
            Matcher name = names.matcher(file.toFile().getName());
            if (name.matches()) {
                found.add(new Numbered(Long.parseLong(name.group(1)), file));
            }
        }
        found.sort(Comparator.comparingLong(Numbered::index));
        return found;
    }
}
