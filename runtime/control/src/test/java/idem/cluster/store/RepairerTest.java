package idem.cluster.store;

import static idem.cluster.store.Shelves.bytes;
import static idem.cluster.store.Shelves.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.RunStart;
import idem.cluster.ledger.RunStarts;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class RepairerTest {
    @TempDir
    Path folder;

    @Test
    void aResultOutlivesEveryDiskThatFirstHeldIt() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(7));
                BlobClient client = new BlobClient(shelves.client, shelves);
                Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
            BlobRef result = client.putDurable(bytes(2_000_000)).get();
            shelves.named.put(result.sha256(), result);
            for (int holder : result.holders()) {
                shelves.stop(holder);
                shelves.retired.add(holder);
                eventually(() -> shelves.named.get(result.sha256()).holders().stream()
                                .filter(id -> !shelves.isRetired(id))
                                .count()
                        >= 3);
            }
            assertThat(client.get(result).get()).isEqualTo(bytes(2_000_000));
        }
    }

    @Test
    void aResultIsCopiedAwayWhenAllItsHoldersDrainAtOnce() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(6));
                BlobClient client = new BlobClient(shelves.client, shelves);
                Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
            BlobRef result = client.putDurable(bytes(5_000)).get();
            shelves.named.put(result.sha256(), result);
            shelves.draining.addAll(result.holders());
            eventually(() -> shelves.named.get(result.sha256()).holders().stream()
                            .filter(id -> !shelves.isDraining(id))
                            .count()
                    >= 2);
            for (int holder : result.holders()) {
                shelves.stop(holder);
            }
            assertThat(client.get(result).get()).isEqualTo(bytes(5_000));
        }
    }

    @Test
    void aCopyOverASlowLinkGoesOnWhilePiecesCome() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(2));
                Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
            byte[] content = bytes(8 * BlobRequest.PIECE_BYTES);
            var result = new BlobRef(Sha256.of(content), content.length, List.of(0));
            shelves.answerReads(
                    0,
                    read -> new CompletableFuture<BlobAnswer>()
                            .completeOnTimeout(
                                    new BlobAnswer.Piece(Content.pieceAt(content, read.offset())),
                                    2,
                                    TimeUnit.SECONDS));
            shelves.named.put(result.sha256(), result);

            Thread.sleep(Repairer.timeToCopy(result));

            eventually(() -> shelves.named.get(result.sha256()).holders().contains(1));
        }
    }

    @Test
    void soDoesOneWhosePieceTakesEightSeconds() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(2));
                Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
            byte[] content = bytes(BlobRequest.PIECE_BYTES);
            var result = new BlobRef(Sha256.of(content), content.length, List.of(0));
            shelves.answerReads(
                    0,
                    read -> CompletableFuture.supplyAsync(
                            () -> new BlobAnswer.Piece(Content.pieceAt(content, read.offset())),
                            CompletableFuture.delayedExecutor(8, TimeUnit.SECONDS)));
            shelves.named.put(result.sha256(), result);

            Thread.sleep(Duration.ofSeconds(40));

            assertThat(shelves.named.get(result.sha256()).holders())
                    .as("the holders")
                    .contains(1);
        }
    }

    /** A holder's probes wait behind its pieces, and the repair ends if it is suspected. The link gives 100 KB/s. */
    @Test
    void noPieceOfACopyHoldsASlowLinkForLong() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(2));
                Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
            byte[] content = bytes(800_000);
            var result = new BlobRef(Sha256.of(content), content.length, List.of(0));
            var largest = new AtomicInteger();
            shelves.answerReads(0, read -> {
                byte[] piece = Arrays.copyOfRange(
                        content, read.offset(), Math.min(content.length, read.offset() + read.mostBytes()));
                largest.accumulateAndGet(piece.length, Math::max);
                return new CompletableFuture<BlobAnswer>()
                        .completeOnTimeout(new BlobAnswer.Piece(piece), piece.length / 100, TimeUnit.MILLISECONDS);
            });
            shelves.named.put(result.sha256(), result);

            eventually(() -> shelves.named.get(result.sha256()).holders().contains(1));

            assertThat(shelves.copiesOn(1, result).getFirst()).hasBinaryContent(content);
            assertThat(largest).hasValueLessThanOrEqualTo(200_000);
        }
    }

    /** Only the first disk is both. The usual age is too long for the test to see it out. */
    @Test
    void aKilledClientsUploadGoesSoonFromADiskThatIsFullAndSettled() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(3));
                BlobClient client = new BlobClient(shelves.client, shelves)) {
            BlobRef upload = client.putDurable(bytes(5_000)).get();
            eventually(() -> shelves.disksWith(upload).size() == 3);
            shelves.capacities.putAll(Map.of(0, 5_000L, 1, 5_000L));
            Files.createFile(shelves.folderOf(0).resolve("settled"));
            Files.createFile(shelves.folderOf(2).resolve("settled"));

            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop, Duration.ofMinutes(2))) {
                eventually(() -> !shelves.disksWith(upload).contains(0));
                Thread.sleep(4_000);
                assertThat(shelves.disksWith(upload)).containsExactly(1, 2);
            }
        }
    }

    @Test
    void copyingGoesOnWhileTheControlGroupIsSlowToRecordIt() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(4));
                BlobClient client = new BlobClient(shelves.client, shelves)) {
            for (int size = 1; size <= 200; size++) {
                BlobRef result = client.putDurable(bytes(size)).get();
                shelves.named.put(result.sha256(), result);
            }
            shelves.commits = new CompletableFuture<>();
            shelves.draining.add(0);
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
                eventually(() -> shelves.named.values().stream()
                        .allMatch(result -> shelves.disksWith(result).containsAll(List.of(1, 2, 3))));
            }
        }
    }

    @Test
    void manyResultsAreCopiedFromHoldersThatAreSlowToAnswer() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(3));
                BlobClient client = new BlobClient(shelves.client, shelves)) {
            shelves.suspected.add(2);
            for (int size = 1; size <= 32; size++) {
                BlobRef result =
                        client.putDurable(bytes(BlobRequest.PIECE_BYTES + size)).get();
                shelves.named.put(result.sha256(), result);
            }
            shelves.slow(0, Duration.ofMillis(300));
            shelves.slow(1, Duration.ofMillis(300));
            shelves.suspected.clear();
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
                eventually(() -> shelves.named.values().stream()
                                .filter(result -> result.holders().contains(2))
                                .count()
                        >= 4);
            }
        }
    }

    @Test
    void copiesThatKeepFailingDoNotStarveTheOthers() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(3))) {
            BlobRef last = lastOfManyThatWaitForDiskTwo(shelves);
            shelves.answerCopiesWith(2, new BlobAnswer.Missing(), Duration.ofMillis(700), new AtomicInteger());
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
                eventually(() -> shelves.disksWith(last).contains(1));
            }
        }
    }

    @Test
    void aFullDiskIsNotMadeToFetchEveryResultInVain() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(3))) {
            BlobRef last = lastOfManyThatWaitForDiskTwo(shelves);
            var copies = new AtomicInteger();
            shelves.answerCopiesWith(2, new BlobAnswer.Unwritable("full"), Duration.ofMillis(50), copies);
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
                eventually(() -> shelves.disksWith(last).contains(1));
                assertThat(copies.get()).isLessThan(shelves.named.size() / 2);
            }
        }
    }

    @Test
    void aNodeHasOneLargeRepairInItsHeapAtATime() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(2))) {
            Map<String, byte[]> blobs = new HashMap<>();
            for (int size = 12_000_000; size < 12_000_004; size++) {
                String sha256 = Sha256.of(bytes(size));
                blobs.put(sha256, bytes(size));
                shelves.named.put(sha256, new BlobRef(sha256, size, List.of(0)));
            }
            Set<BlobRequest.Read> reads = Collections.synchronizedSet(new LinkedHashSet<>());
            shelves.serveAndTell(0, blobs, reads::add);
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
                eventually(() -> shelves.named.values().stream()
                        .allMatch(blob -> blob.holders().contains(1)));
            }

            List<String> order =
                    List.copyOf(reads).stream().map(BlobRequest.Read::sha256).toList();
            assertThat(order).isSortedAccordingTo(Comparator.comparing(order::indexOf));
        }
    }

    @Test
    void aDiskSaysThatItCanStoreNothingUntilItHasStoredSomething() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(2))) {
            BlobRef result = shelves.store(0).forRun(1).putDurable(bytes(500)).get();
            assertThat(shelves.store(1).isUnwritable()).isFalse();
            Files.delete(shelves.copiesOn(1, result).getFirst());
            Path copies = shelves.folderOf(1).resolve("copies");
            shelves.named.put(result.sha256(), new BlobRef(result.sha256(), result.size(), List.of(0)));
            shelves.stop(1);
            shelves.start(1);
            Files.delete(copies);
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
                eventually(() -> shelves.store(1).isUnwritable());

                Files.createDirectory(copies);
                eventually(() -> !shelves.store(1).isUnwritable());
                assertThat(shelves.disksWith(result)).contains(1);
            }
        }
    }

    @Test
    void aDiskKeepsRoomWhileAHolderIsAwayButNotOnceThatIsGone() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(4))) {
            List<BlobRef> results = resultsOfWhichDiskZeroIsAway(shelves, 40);
            long bytes = results.stream().mapToLong(BlobRef::size).sum();
            shelves.capacities.put(3, bytes);
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
                eventually(() -> shelves.bytesOn(3) > bytes / 4);
                Thread.sleep(1_500);
                assertThat(shelves.bytesOn(3)).isLessThan(bytes * 9 / 10);
                assertThat(shelves.store(3).isUnwritable()).isFalse();

                shelves.retired.add(0);
                eventually(() -> shelves.bytesOn(3) == bytes);
            }
        }
    }

    @Test
    void aDiskGivesItsLastRoomToAResultWithOneLiveCopy() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(4))) {
            BlobRef result = resultsOfWhichDiskZeroIsAway(shelves, 1).getFirst();
            shelves.capacities.put(3, (long) result.size());
            shelves.suspected.add(1);
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
                eventually(() -> shelves.disksWith(result).contains(3));
            }
        }
    }

    @Test
    void aFourthCopyGoesOnceTheHolderThatWasAwayIsBack() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(4))) {
            BlobRef result = resultsOfWhichDiskZeroIsAway(shelves, 1).getFirst();
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop, Duration.ZERO)) {
                eventually(() -> shelves.named.get(result.sha256()).holders().contains(3));
                shelves.suspected.clear();
                eventually(() -> shelves.disksWith(result).size() == 3);
                assertThat(shelves.named.get(result.sha256()).holders())
                        .containsExactlyInAnyOrderElementsOf(shelves.disksWith(result));
            }
        }
    }

    @Test
    void noCopyGoesWhileOneThatIsToStayCanNotBeReadBack() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(4))) {
            BlobRef result = onEveryDisk(shelves, List.of(0, 1, 2, 3));
            shelves.serveOnly(3, new byte[0]);
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop, Duration.ZERO)) {
                BlobRef later = laterOrphan(shelves);
                eventually(() -> shelves.disksWith(later).isEmpty());

                assertThat(shelves.trims).hasValue(0);
                assertThat(shelves.disksWith(result)).hasSize(4);
            }
        }
    }

    /** The first leader is paused just before its last step, and the second chooses another copy. */
    @Test
    void twoLeadersNeverDropTheCopiesThatEachOtherCountsOn() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(4))) {
            BlobRef result = onEveryDisk(shelves, List.of(0, 1, 2, 3));
            var paused = new CompletableFuture<>();
            shelves.commits = paused;
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop, Duration.ZERO)) {
                eventually(() -> shelves.trims.get() == 1);
            }
            shelves.commits = CompletableFuture.completedFuture(null);
            shelves.named.put(result.sha256(), new BlobRef(result.sha256(), result.size(), List.of(3, 2, 1, 0)));
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop, Duration.ZERO)) {
                eventually(() -> shelves.disksWith(result).equals(List.of(0, 1, 2)));
            }

            paused.complete(null);
            Thread.sleep(500);
            assertThat(shelves.disksWith(result)).containsExactly(0, 1, 2);
        }
    }

    /** Names a result that each of four disks has, with its holders in some order. */
    private static BlobRef onEveryDisk(Shelves shelves, List<Integer> holders) throws Exception {
        shelves.store(0).forRun(1).putDurable(bytes(700)).get();
        BlobRef result = shelves.store(1).forRun(1).putDurable(bytes(700)).get();
        eventually(() -> shelves.disksWith(result).size() == 4);
        // The uploads that trail their quorums would change the copies' stamps.
        Thread.sleep(500);
        shelves.named.put(result.sha256(), new BlobRef(result.sha256(), result.size(), holders));
        return result;
    }

    /** Stores an orphan, whose collection shows that the disks have been scanned again. */
    private static BlobRef laterOrphan(Shelves shelves) throws Exception {
        Thread.sleep(1_000);
        return shelves.store(0).forRun(1).putDurable(bytes(701)).get();
    }

    /** Names results that are on disks 0, 1 and 2. */
    private static List<BlobRef> resultsOfWhichDiskZeroIsAway(Shelves shelves, int count) throws Exception {
        shelves.retired.add(3);
        try (BlobClient client = new BlobClient(shelves.client, shelves)) {
            for (int size = 10_000; size < 10_000 + count; size++) {
                BlobRef result = client.putDurable(bytes(size)).get();
                shelves.named.put(result.sha256(), result);
            }
        }
        try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
            eventually(() -> shelves.named.values().stream()
                    .allMatch(result -> result.holders().size() == 3));
        }
        shelves.retired.clear();
        shelves.suspected.add(0);
        return List.copyOf(shelves.named.values());
    }

    /** Names results that are on disks 0 and 1, but for the last in the catalogue's order, which is only on 0. */
    private static BlobRef lastOfManyThatWaitForDiskTwo(Shelves shelves) throws Exception {
        shelves.retired.addAll(List.of(1, 2));
        for (int size = 1; size <= 400; size++) {
            String sha256 = Sha256.of(bytes(size));
            shelves.named.put(sha256, new BlobRef(sha256, size, List.of(0, 1)));
        }
        BlobRef last = List.copyOf(shelves.named.values()).getLast();
        try (BlobClient client = new BlobClient(shelves.client, shelves)) {
            shelves.named.put(
                    last.sha256(), client.putDurable(bytes(last.size())).get());
            shelves.retired.remove(1);
            for (BlobRef blob : shelves.named.values()) {
                if (!blob.sha256().equals(last.sha256())) {
                    client.putDurable(bytes(blob.size())).get();
                }
            }
        }
        shelves.retired.clear();
        return last;
    }

    @Test
    void aCopyThatRottedIsFoundAndRestored() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(3));
                Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
            BlobRef result = shelves.store(0).forRun(1).putDurable(bytes(500)).get();
            shelves.named.put(result.sha256(), result);
            eventually(() -> shelves.disksWith(result).size() == 3);
            shelves.stop(1);
            Path copy = shelves.copiesOn(1, result).getFirst();
            Files.write(copy, new byte[500]);
            shelves.start(1);
            eventually(() -> {
                try {
                    return Sha256.of(copy).equals(result.sha256());
                } catch (IOException dropped) {
                    return false;
                }
            });
        }
    }

    @Test
    void onlyWhatNothingCanNeedIsCollected() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(1))) {
            BlobRef result = shelves.store(0).forRun(1).putDurable(bytes(1)).get();
            BlobRef orphan = shelves.store(0).forRun(1).putDurable(bytes(2)).get();
            shelves.store(0).identify(3, "forgotten", RunSerial.NONE);
            BlobRef forgotten =
                    shelves.store(0).forRun(3).putResult("name", bytes(5)).get();
            BlobRef ofEnded =
                    shelves.store(0).forRun(1).putCheckpoint(1, bytes(3)).get();
            BlobRef ofRunning =
                    shelves.store(0).forRun(2).putCheckpoint(1, bytes(4)).get();
            shelves.named.put(result.sha256(), result);
            shelves.running.add(2L);
            shelves.disposal = new BlobCatalogue.Disposal(false, Set.of(orphan.sha256()), Set.of(), List.of());
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop, Duration.ZERO)) {
                eventually(() -> shelves.disksWith(ofEnded).isEmpty());
                assertThat(List.of(orphan, ofRunning))
                        .allMatch(blob -> !shelves.disksWith(blob).isEmpty());

                shelves.disposal = BlobCatalogue.Disposal.USUAL;
                shelves.running.clear();
                eventually(() -> shelves.disksWith(orphan).isEmpty()
                        && shelves.disksWith(ofRunning).isEmpty());
                // Whichever order they are collected in, a later orphan goes in a later round.
                BlobRef later = shelves.store(0).forRun(1).putDurable(bytes(6)).get();
                eventually(() -> shelves.disksWith(later).isEmpty());
                assertThat(shelves.disksWith(forgotten)).containsExactly(0);
                assertThat(shelves.disksWith(result)).containsExactly(0);
            }
        }
    }

    @Test
    void whatARestoredRunStartsFromIsKeptWhileAResultHasNoCopy() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(1))) {
            BlobRef plan = shelves.store(0).forRun(1).putDurable(bytes(1)).get();
            var start =
                    new RunStart(RunSerial.NONE, 0, RunStart.Stage.BEGUN, RunState.submitted(plan, List.of(), 1), 0);
            shelves.indexes.get(0).spare(new RunStarts(Map.of("run", start)));
            var lost = new BlobRef(Sha256.of(bytes(2)), 2, List.of(0));
            shelves.named.put(lost.sha256(), lost);
            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop, Duration.ZERO)) {
                for (int size = 3; size < 6; size++) {
                    BlobRef orphan =
                            shelves.store(0).forRun(1).putDurable(bytes(size)).get();
                    eventually(() -> shelves.disksWith(orphan).isEmpty());
                }
                assertThat(shelves.disksWith(plan)).containsExactly(0);

                shelves.store(0).forRun(1).putDurable(bytes(2)).get();
                eventually(() -> shelves.disksWith(plan).isEmpty());
            }
        }
    }

    @Test
    void anOrphanIsCollectedWhileARunIsRunning() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(1));
                Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop, Duration.ZERO)) {
            shelves.running.add(2L);
            BlobRef orphan = shelves.store(0).forRun(1).putDurable(bytes(2)).get();

            eventually(() -> shelves.disksWith(orphan).isEmpty());
        }
    }

    @Test
    void aCopyThatGivesAnErrorIsReplaced() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(3));
                Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
            BlobRef result = shelves.store(0).forRun(1).putDurable(bytes(500)).get();
            shelves.named.put(result.sha256(), result);
            eventually(() -> shelves.disksWith(result).size() == 3);

            shelves.stop(1);
            Path copy = shelves.copiesOn(1, result).getFirst();
            Files.delete(copy);
            Files.createSymbolicLink(copy, folder);
            shelves.start(1);

            eventually(() -> Files.isRegularFile(copy));
            assertThat(copy).hasBinaryContent(bytes(500));
        }
    }

    @Test
    void aLossIsFoundOnADiskThatTakesSecondsAndSeveralPagesToList() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(3))) {
            BlobRef result = shelves.store(0).forRun(1).putDurable(bytes(500)).get();
            shelves.named.put(result.sha256(), result);
            eventually(() -> shelves.disksWith(result).size() == 3);

            shelves.stop(1);
            Path copy = shelves.copiesOn(1, result).getFirst();
            Files.delete(copy);
            for (int other = 0; other < 12_000; other++) {
                byte[] content = Integer.toString(other).getBytes(StandardCharsets.UTF_8);
                Files.write(copy.resolveSibling(Sha256.of(content)), content);
            }
            shelves.start(1);
            shelves.slow(1, Duration.ofMillis(1_100));

            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
                eventually(() -> Files.exists(copy));
            }
        }
    }
}
