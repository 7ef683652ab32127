package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cli.archive.ArchiveWitness;
import idem.cli.archive.ObjectStore;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.Holds;
import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.ledger.NumberRanges;
import idem.cluster.ledger.RunListing;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.WitnessRecord;
import idem.cluster.transport.Authority;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Role;
import idem.cluster.transport.Sha256;
import idem.cluster.transport.Signatures;
import idem.cluster.transport.Signed;
import idem.engine.run.Phase;
import idem.verifier.input.FileContent;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** In a cluster with roles, a reader writes releases and cancels of its own into the archive's witness. */
class ForgedWitnessTest extends ArchivedClusterFixture {
    private static final String[] ENDLESS = {
        "submit", "stencil", "--set=width=3", "--set=height=3", "--set=steps=2000000000", "--detach"
    };

    enum Forgery {
        UNSIGNED,
        SIGNED_BY_THE_READER,
        UNDER_THE_LEADERS_SIGNATURE,
        SHOWN_TO_THE_LEADER
    }

    @ParameterizedTest
    @EnumSource
    void aRecoveryTakesNoReleaseOrCancelFromAReader(Forgery forgery) throws IOException {
        foundWithRoles();
        idem(0, "submit", "hello");
        idem(0, "hold", 1, "--reason=audit");
        forge(forgery, undoing(status()));
        idem(0, "status");
        forge(forgery, undoing(status()));

        String report = idem(0, "cluster", "recover");

        assertThat(idem(0, "retention")).contains("run 1 is held (audit)");
        assertThat(report).contains("hello: finished").doesNotContain("cancelled");
    }

    @Test
    void norIfTheSignedRecordIsDeletedAndItSaysSo() throws IOException {
        foundWithRoles();
        idem(0, "submit", "hello");
        idem(0, "hold", 1, "--reason=audit");
        deleteTheSigned();
        forge(Forgery.UNSIGNED, undoing(status()));

        assertThat(idem(0, "cluster", "recover")).contains("that no server has signed", "hello: finished");
        assertThat(idem(0, "retention")).contains("run 1 is held (audit)");

        deleteTheSigned();
        assertThat(idem(0, "cluster", "recover")).contains("no signed record");
    }

    @Test
    void whatOnlyAReaderHasSeenIsKeptAndTaken() throws IOException {
        foundWithRoles();
        idem(0, "submit", "hello");
        idem(0, "submit", "hello");
        idem(0, "hold", 2, "--reason=over");
        idem(0, (Object[]) ENDLESS);
        backUp();
        start(0, 1, 2);
        changeUnwitnessed();
        assertThat(Invocation.of("runs", "--cluster=" + reader()).exitCode()).isZero();
        restore();

        assertThatTheRecoveryTakesTheChanges();
    }

    /** No client of this version has consulted the witness, and the object is as those of version 0.3.0 wrote it. */
    @Test
    void anUnsignedWitnessOfAnEarlierVersionIsTakenWhole() throws IOException {
        foundWithRoles();
        ClusterConfig.unset(cluster(), "archive");
        idem(0, "submit", "hello");
        idem(0, "submit", "hello");
        idem(0, "hold", 2, "--reason=over");
        idem(0, (Object[]) ENDLESS);
        backUp();
        start(0, 1, 2);
        changeUnwitnessed();
        forge(Forgery.UNSIGNED, status().holdsAndCancels());
        restore();
        ClusterConfig.archiveIn(cluster(), archive().toString());

        assertThatTheRecoveryTakesTheChanges();
    }

    @Test
    void theNextCommandAfterANewKeySignsThemAgain() throws IOException {
        foundWithRoles();
        idem(0, "submit", "hello");
        idem(0, "hold", 1, "--reason=audit");
        idem(0, "hold", 1, "--release");
        stopNodes();
        idem(0, "cluster", "rekey");
        start(0, 1, 2);
        idem(0, "status");

        assertThat(idem(0, "cluster", "recover")).doesNotContain("signed");
        assertThat(signed()).hasSize(1);
    }

    @Test
    @OpenBug(name = "recovery-forgets-holds-and-cancels", symptom = "the deleted run after the recovery")
    void aNewKeyKeepsTheCancelOfARunThatHasBeenDeleted() throws IOException {
        foundWithRoles();
        idem(0, (Object[]) ENDLESS);
        backUp();
        start(0, 1, 2);
        idem(0, "cancel", 1);
        idem(0, "delete", 1);
        stopNodes();
        idem(0, "cluster", "rekey");
        start(0, 1, 2);
        idem(0, "status");
        restore();

        assertThat(idem(0, "cluster", "recover"))
                .as("the deleted run after the recovery")
                .contains("stencil: cancelled");
    }

    @Test
    void aCommandGoesOnIfItMayNotDeleteWhatIsOutdated() throws IOException {
        foundWithRoles();
        idem(0, "submit", "hello");
        int before = signed().size();
        Path mark;
        try (Stream<Path> files = Files.list(witness())) {
            mark = files.filter(file -> file.getFileName().toString().startsWith("0-"))
                    .findFirst()
                    .orElseThrow();
        }
        try (var client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            client.hold(client.status().runs().getFirst().identity(), "audit");
            var store = new AddOnlyStore(ObjectStore.at(archive().toString()));

            var _ = new ArchiveWitness(
                            store,
                            ClusterConfig.load(reader()),
                            client.status().safeguards().archive())
                    .vouchFor(client::status, client.access()::signHolds);
        }

        assertThat(mark).exists();
        assertThat(signed()).hasSize(before + 1);
        idem(0, "hold", 1, "--release");
        assertThat(mark).doesNotExist();
        assertThat(signed()).hasSize(1);
    }

    @Test
    @OpenBug(name = "reader-can-spoil-the-witness", symptom = "the holds after the recovery")
    void aHoldOutlastsAReaderThatDeletesItsRecord() throws IOException {
        foundWithRoles();
        idem(0, "submit", "hello");
        backUp();
        start(0, 1, 2);
        idem(0, "hold", 1, "--reason=audit");
        restore();
        deleteTheSigned();

        assertThat(idem(0, "cluster", "recover")).contains("no signed record");

        assertThat(idem(0, "retention")).as("the holds after the recovery").contains("run 1 is held (audit)");
    }

    @Test
    @OpenBug(name = "reader-can-spoil-the-witness", symptom = "a command after the false position")
    void aPositionThatAReaderMakesUpStopsNoCommand() throws IOException {
        foundWithRoles();
        idem(0, "status");
        Files.createFile(witness().resolve("0-999999-1"));

        assertThat(Invocation.of("runs", "--cluster=" + cluster()).exitCode())
                .as("a command after the false position")
                .isZero();
    }

    @Test
    void aRecoveryRepeatsARevocationThatARestoreHasUndone() throws IOException {
        foundWithRoles();
        revokeTheReaderAndRestore();

        idem(0, "cluster", "recover");

        assertThatTheReaderIsRevoked();
    }

    /** A revocation is no entry of the ledger's, so nothing else need show that the cluster has gone back. */
    @Test
    void soDoesAnyCommand() throws IOException {
        foundWithRoles();
        idem(0, "status");
        plantRevocationOfTheReaderBy(cluster());

        idem(0, "status");

        assertThatTheReaderIsRevoked();
    }

    @Test
    void butNotOnTheWordOfAReaderOrOfARevokedServer() throws IOException {
        foundWithRoles();
        Path stolen = folder.resolve("stolen");
        var _ = Authority.in(cluster()).issue("stolen", Role.NODE, Duration.ofDays(1), stolen);
        idem(0, "cluster", "revoke", "stolen");
        plantRevocationOfTheReaderBy(stolen);
        plantRevocationOfTheReaderBy(reader());

        idem(0, "status");
        idem(0, "cluster", "recover");

        assertThat(status().revoked())
                .containsExactly(ClusterConfig.load(stolen).principal().serial());
    }

    @Test
    @OpenBug(name = "restore-voids-a-revocation", symptom = "the revoked reader's command")
    void withNoArchiveARevocationOutlastsARestoreToo() throws IOException {
        foundWithRoles();
        idem(0, "cluster", "set", "--archive=off");
        ClusterConfig.unset(reader(), "archive");
        revokeTheReaderAndRestore();

        idem(0, "cluster", "recover");

        assertThatTheReaderIsRevoked();
    }

    private void revokeTheReaderAndRestore() throws IOException {
        Path operator = folder.resolve("otto");
        var _ = Authority.in(cluster()).issue("otto", Role.OPERATOR, Duration.ofDays(1), operator);
        idem(0, "status");
        backUp();
        start(0, 1, 2);
        String serial = ClusterConfig.load(reader()).principal().serial();
        assertThat(Invocation.of("cluster", "revoke", serial, "--cluster=" + operator)
                        .exitCode())
                .isZero();
        restore();
    }

    /** The reader keeps away from the witness, which would give it away. */
    private void assertThatTheReaderIsRevoked() throws IOException {
        ClusterConfig.archiveIn(reader(), "");
        assertThat(Invocation.of("runs", "--cluster=" + reader()).err())
                .as("the revoked reader's command")
                .contains("has been revoked");
    }

    private void plantRevocationOfTheReaderBy(Path signer) throws IOException {
        var claim = new WitnessRecord(
                HoldsAndCancels.NONE,
                Set.of(ClusterConfig.load(reader()).principal().serial()));
        Signatures keys = ClusterConfig.load(signer).signatures().orElseThrow();
        plant("signed-1", Signed.CODEC.encode(keys.sign(WitnessRecord.CODEC.encode(claim))));
    }

    private record AddOnlyStore(ObjectStore all) implements ObjectStore {
        @Override
        public List<Item> list(String folder) throws IOException {
            return all.list(folder);
        }

        @Override
        public Optional<Item> find(String key) throws IOException {
            return all.find(key);
        }

        @Override
        public byte[] read(String key, long position, int length) throws IOException {
            return all.read(key, position, length);
        }

        @Override
        public Item put(String key, FileContent content) throws IOException {
            return all.put(key, content);
        }

        @Override
        public boolean showsEveryChangeOf(Item item) {
            return all.showsEveryChangeOf(item);
        }

        @Override
        public void delete(String key) throws IOException {
            throw new AccessDeniedException(key);
        }
    }

    private void assertThatTheRecoveryTakesTheChanges() {
        assertThat(idem(0, "cluster", "recover")).contains("stencil: cancelled").doesNotContain("signed");
        assertThat(idem(0, "retention")).contains("run 1 is held (audit)").doesNotContain("run 2");
    }

    private void changeUnwitnessed() throws IOException {
        try (var client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            ClusterStatus before = client.status();
            client.hold(before.runs().get(0).identity(), "audit");
            client.hold(before.runs().get(1).identity(), "");
            client.cancel(3);
        }
    }

    private void foundWithRoles() throws IOException {
        idem(0, "cluster", "init", "--tls", "--nodes", 3, "--archive", archive());
        var _ = Authority.in(cluster()).issue("rita", Role.READER, Duration.ofDays(1), reader());
        startTheFounders(3);
    }

    private static HoldsAndCancels undoing(ClusterStatus status) {
        String identity = status.runs().getFirst().identity();
        Holds.Hold hold = status.tombstones().holds().placedOn(identity).getFirst();
        return new HoldsAndCancels(
                new Holds(
                        new TreeMap<>(), new TreeMap<>(Map.of(hold.nonce(), NumberRanges.of(List.of(hold.number()))))),
                new TreeMap<>(Map.of(identity, new RunListing.Stop(Phase.CANCELLED, null, "", 1000))));
    }

    private void forge(Forgery forgery, HoldsAndCancels claim) throws IOException {
        byte[] content = WitnessRecord.CODEC.encode(new WitnessRecord(claim, Set.of()));
        ClusterConfig config = ClusterConfig.load(reader());
        Signed own = config.signatures().orElseThrow().sign(content);
        switch (forgery) {
            case UNSIGNED -> plant("holds-1-" + "0".repeat(16), HoldsAndCancels.CODEC.encode(claim));
            case SIGNED_BY_THE_READER -> plant("signed-1", Signed.CODEC.encode(own));
            case UNDER_THE_LEADERS_SIGNATURE, SHOWN_TO_THE_LEADER -> {
                try (var client = ClusterClient.connect(config)) {
                    Signed leaders = client.access().signHolds(new Request.SignHolds(List.of(own), claim));
                    plant(
                            "signed-1",
                            Signed.CODEC.encode(
                                    forgery == Forgery.SHOWN_TO_THE_LEADER
                                            ? leaders
                                            : new Signed(content, leaders.certificate(), leaders.signature())));
                }
            }
        }
    }

    private void plant(String name, byte[] bytes) throws IOException {
        Files.write(
                Files.createDirectories(witness())
                        .resolve(name + "-" + Sha256.of(bytes).substring(0, 16)),
                bytes);
    }

    private void deleteTheSigned() throws IOException {
        for (Path file : signed()) {
            Files.delete(file);
        }
    }

    private List<Path> signed() throws IOException {
        try (Stream<Path> files = Files.list(witness())) {
            return files.filter(file -> file.getFileName().toString().startsWith("signed-"))
                    .toList();
        }
    }

    private ClusterStatus status() throws IOException {
        try (var client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            return client.status();
        }
    }

    private Path witness() throws IOException {
        return archive().resolve("witness").resolve(ArchiveWitness.nameOf(ClusterConfig.load(cluster())));
    }

    private Path reader() {
        return folder.resolve("rita");
    }
}
