package idem.cluster.access;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.index.RecordLog;
import idem.cluster.transport.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeLogTest {
    @TempDir
    Path folder;

    @Test
    void aLongLogIsCopiedPageByPageAndNoRecordIsKeptTwice() {
        List<Change> all = changes(ChangeLog.PAGE_RECORDS + 7);
        ChangeLog source = open("source");
        ChangeLog copy = open("copy");
        source.keep(all);
        copy.keep(all.subList(3, 5));

        copy.keep(source.beyond(ChangeIds.NONE));
        assertThat(source.beyond(copy.ids())).hasSize(7);
        copy.keep(source.beyond(copy.ids()));

        assertThat(open("copy").ids()).isEqualTo(source.ids());
        assertThat(folder.resolve("copy"))
                .hasSize(folder.resolve("source").toFile().length());
    }

    @Test
    void aDamagedRecordIsAskedForAgain() throws IOException {
        ChangeLog source = open("source");
        ChangeLog copy = open("copy");
        source.keep(changes(3));
        copy.keep(changes(3));
        byte[] bytes = Files.readAllBytes(folder.resolve("copy"));
        bytes[bytes.length / 2] ^= 1;
        Files.write(folder.resolve("copy"), bytes);

        assertThat(copy.beyond(ChangeIds.NONE)).hasSize(2);
        copy.keep(source.beyond(copy.ids()));

        assertThat(open("copy").beyond(ChangeIds.NONE)).containsExactlyInAnyOrderElementsOf(changes(3));
    }

    @Test
    void whatTheDiskRefusesIsServedMeanwhileAndWrittenLater() throws IOException {
        ChangeLog log = open("absent/changes");
        log.keep(changes(2));
        assertThat(log.beyond(ChangeIds.NONE)).isEqualTo(changes(2));

        Files.createDirectory(folder.resolve("absent"));
        log.keep(List.of());

        assertThat(open("absent/changes").beyond(ChangeIds.NONE)).isEqualTo(changes(2));
    }

    @Test
    void aChangeIsListedOnceWhetherOrNotItsOutcomeIsKnown() {
        List<Change> asked = changes(2);
        Change ended = asked.getFirst().ended("done");

        assertThat(Change.latestOfEach(List.of(ended, asked.getFirst(), asked.getLast())))
                .containsExactly(ended, asked.getLast());
        assertThat(ended.atMs()).isEqualTo(asked.getFirst().atMs());
    }

    private ChangeLog open(String name) {
        return new ChangeLog(RecordLog.in(folder.resolve(name)));
    }

    private static List<Change> changes(int count) {
        return LongStream.range(0, count)
                .mapToObj(i -> Change.asked(1, i, i, Principal.OWNER, "cancel run " + i))
                .toList();
    }
}
