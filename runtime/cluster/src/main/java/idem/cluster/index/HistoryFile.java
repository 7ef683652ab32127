package idem.cluster.index;

import idem.cluster.ledger.Lineage;
import idem.cluster.protocol.Departure;
import idem.engine.wire.MalformedException;
import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a disk keeps so that two histories can be told apart after it has left its own. Without it a disk is only harder to
 * place, so a node goes on though it can't be read or written. It blocks on the disk.
 */
public final class HistoryFile {
    sealed interface Note {
        /** Some leaders that followed one another. */
        @Tag(2)
        record Succession(@Tag(1) List<Lineage.Reign> reigns) implements Note {}

        @Tag(1)
        record Left(@Tag(1) Departure departure) implements Note {}
    }

    private static final RecordCodec<Note> NOTES = RecordCodec.of(Note.class);
    private static final Logger LOG = LoggerFactory.getLogger(HistoryFile.class);

    private final RecordFile file;

    public HistoryFile(Path path) {
        file = new RecordFile(path);
    }

    public void keep(List<Lineage.Reign> succession) {
        append(new Note.Succession(succession));
    }

    public void keep(Departure departure) {
        append(new Note.Left(departure));
    }

    public List<List<Lineage.Reign>> successions() {
        return read(Note.Succession.class).stream().map(Note.Succession::reigns).toList();
    }

    public List<Departure> departures() {
        return read(Note.Left.class).stream().map(Note.Left::departure).toList();
    }

    private void append(Note note) {
        try {
            file.append(NOTES.encode(note));
            file.sync();
        } catch (IOException e) {
            LOG.warn("{} can't be written; check this node's disk: {}", file, e.toString());
        }
    }

    private <T extends Note> List<T> read(Class<T> kind) {
        List<Note> notes = new ArrayList<>();
        try {
            file.readAll().records().forEach(record -> notes.add(NOTES.decode(record)));
        } catch (IOException | MalformedException e) {
            LOG.warn("{} can't be read; check this node's disk: {}", file, e.toString());
        }
        return notes.stream().filter(kind::isInstance).map(kind::cast).toList();
    }
}
