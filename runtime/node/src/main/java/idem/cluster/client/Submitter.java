package idem.cluster.client;

import idem.cluster.ledger.Builds;
import idem.cluster.ledger.IdentitySeed;
import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.ProgramDigest;
import idem.cluster.ledger.RunOptions;
import idem.cluster.ledger.SubmitStamp;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.store.BlobClient;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Build;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Secrets;
import idem.cluster.transport.Sha256;
import idem.engine.partition.PlacementOrder;
import idem.engine.plan.SecondCheck;
import idem.engine.plan.Submission;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import idem.engine.run.Skipping;
import idem.verifier.Verifier;
import idem.verifier.input.RunInput;
import idem.verifier.input.UnreadableInputError;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.Originals;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Stores a program with its input, and has the leader record it as a run. It is thread-safe. */
final class Submitter {
    /** How often a submission is stored, if the leader keeps finding some of it gone. */
    private static final int MOST_UPLOADS = 12;

    private final LeaderClient line;
    private final BlobClient blobs;
    private final Transfers transfers;
    private final EarlyUploads earlyUploads;
    private final AtomicBoolean sendsAhead = new AtomicBoolean();
    private final Map<UUID, IdentitySeed> seeds = new ConcurrentHashMap<>();
    private volatile int expectedCores;
    private volatile RunSerial latestSerial = RunSerial.NONE;

    Submitter(LeaderClient line, BlobClient blobs, Transfers transfers) {
        this.line = line;
        this.blobs = blobs;
        this.transfers = transfers;
        this.earlyUploads = new EarlyUploads(blobs);
    }

    RunSerial latestSerial() {
        return latestSerial;
    }

    UUID drawIdentity(ClusterStatus cluster) {
        var seed = new IdentitySeed(Secrets.draw(), cluster.stamp());
        seeds.put(seed.identity(), seed);
        return seed.identity();
    }

    void expectCores(int cores) {
        expectedCores = cores;
    }

    void sendAhead(CompletableFuture<Originals> code, BlockingQueue<RunInput> files) throws InterruptedException {
        sendsAhead.set(true);
        line.outline();
        beginCheck(code.join());
        earlyUploads.storeUntilTaken(files);
    }

    long submit(
            ClusterStatus cluster,
            UUID identity,
            RunOptions booking,
            String name,
            SubmittedProgram program,
            byte[] jar,
            Supplier<InputHashes> inputHashes,
            Consumer<UploadProgress> onProgress) {
        BiFunction<BlobRef, BlobRef, Origin> originOf = (storedJar, storedHashes) -> new Origin(
                        name,
                        storedJar,
                        program.codeSha256(),
                        storedHashes,
                        Runtime.version().toString(),
                        Build.describe(),
                        System.currentTimeMillis(),
                        booking)
                .with(ProgramDigest.of(program.originals(), jar));
        if (cluster.runs().stream().anyMatch(run -> run.origin().booking().hasKey(booking.key()))) {
            OptionalLong run = runWithKey(
                    identity, originOf.apply(unstored(jar), unstored(InputHashes.CODEC.encode(inputHashes.get()))));
            if (run.isPresent()) {
                giveUpUnsubmitted();
                return run.getAsLong();
            }
        }

        Builds.objectionTo(Build.id(), cluster.nodes()).ifPresent(why -> {
            throw new ClusterException(why);
        });
        if (!sendsAhead.getAndSet(false) && program instanceof SubmittedProgram.Wired) {
            beginCheck(program.originals());
        }
        int[] cores = coresByNode(cluster);
        try (Uploads uploads = earlyUploads.take()) {
            uploads.input().onProgress(onProgress);

            return submit(identity, booking, program, cores, jar, inputHashes, uploads, originOf);
        }
    }

    /** Sends a submission without a plan, which needs no room and no node of this build. It finds nothing if the run has just been deleted. */
    private OptionalLong runWithKey(UUID identity, Origin origin) {
        RunState none = RunState.submitted(origin.inputs(), List.of(), 1);
        return switch (record(new Request.Submit(identity.toString(), origin, none, null, seeds.get(identity), null))) {
            case Reply.Submitted submitted -> {
                seeds.remove(identity);
                latestSerial = submitted.serial();
                yield OptionalLong.of(submitted.run());
            }
            case Reply.KeyTaken(String why) -> throw new KeyTakenException(why);
            case Reply.StoreAgain _, Reply.StillWiring _, Reply.Unfit _ -> OptionalLong.empty();
        };
    }

    private static BlobRef unstored(byte[] content) {
        return new BlobRef(Sha256.of(content), content.length, List.of());
    }

    /** Lets the cluster drop what was sent ahead of a submission that never came. */
    void giveUpUnsubmitted() {
        earlyUploads.giveUp().ifPresent(hashes -> line.tell(new Request.GiveUp(hashes)));
    }

    private long submit(
            UUID identity,
            RunOptions booking,
            SubmittedProgram program,
            int[] cores,
            byte[] jar,
            Supplier<InputHashes> inputHashes,
            Uploads uploads,
            BiFunction<BlobRef, BlobRef, Origin> originOf) {
        IdentitySeed seed = seeds.remove(identity);
        WiringUpload wiring = switch (program) {
            case SubmittedProgram.Wired wired -> new WiringUpload(wired.checked());
            case SubmittedProgram.Unwired unwired -> new WiringUpload(unwired.input());
            case SubmittedProgram.Repeated _ ->
                throw new ClusterException(
                        "the run with that key has just been deleted, as has a run whose results it read");
        };
        uploads.input().add(wiring.forObjects());
        uploads.input().add(wiring.asInput());
        uploads.start(jar);
        Submission submission;
        List<byte[]> contents;
        List<BlobRef> stored;
        SubmitStamp stamp;
        try {
            if (program instanceof SubmittedProgram.Wired(CheckedProgram checked)) {
                var preparation = booking.reuse().preparation(checked);
                submission = Submission.of(
                        checked,
                        cores.length,
                        IntStream.of(cores).sum(),
                        uploads::start,
                        () -> wiring.handedOver(awaitInput(uploads)));
                submission = preparation.apply(submission);
                submission = booking.checks().audit() ? submission.audited() : submission;
            } else {
                awaitInput(uploads);
                submission = new Submission(
                        new byte[0], List.of(), SecondCheck.encode(program.originals()), 1, PlacementOrder.EMPTY, null);
            }
            Stream.ofNullable(submission.fingerprints()).forEach(uploads::start);
            uploads.start(submission.plan());
            uploads.start(submission.originals());
            byte[] hashes = InputHashes.CODEC.encode(inputHashes.get());
            uploads.start(hashes);
            byte[] files = wiring.list(uploads.input().chunksByFile());
            uploads.start(files);
            contents = Stream.of(
                            Stream.of(jar, hashes, files, submission.plan()),
                            submission.packsAndOriginals().stream(),
                            Stream.ofNullable(submission.fingerprints()))
                    .flatMap(blobs -> blobs)
                    .toList();
            stored = await(uploads, contents);
            stamp = line.outline().stamp();
        } catch (ClusterException e) {
            throw giveUp(uploads, e);
        }
        for (int attempt = 1; ; ) {
            Origin origin = originOf.apply(stored.get(0), stored.get(1));
            int packsEnd = 4 + submission.packsAndOriginals().size();
            RunState planned = RunState.submitted(stored.get(3), stored.subList(4, packsEnd), submission.shards())
                    .along(submission.line())
                    .with(Skipping.of(submission.fingerprints() == null ? null : stored.getLast()));
            RunState state =
                    wiring.nameIn(planned, stored.get(2), uploads.input().chunksByFile());
            var terms = new Request.WiringTerms(
                    new Request.Cut(cores.length, IntStream.of(cores).sum()),
                    program instanceof SubmittedProgram.Unwired,
                    List.of(),
                    Verifier.DEFAULT_LIMIT.toMillis());
            switch (record(new Request.Submit(identity.toString(), origin, state, stamp, seed, terms))) {
                case Reply.StillWiring _ -> {
                    uploads.holdIfDue();
                    LeaderClient.pause(Timeouts.RETRY);
                }
                case Reply.Submitted submitted -> {
                    latestSerial = submitted.serial();
                    return submitted.run();
                }
                case Reply.KeyTaken(String why) -> throw giveUp(uploads, new KeyTakenException(why));
                case Reply.Unfit unfit ->
                    throw giveUp(uploads, new UnfitProgramException(unfit.why(), unfit.isRefusedByCheck()));
                case Reply.StoreAgain(List<BlobRef> lacking) -> {
                    try {
                        startAgain(uploads, lacking, attempt++);
                        stored = await(uploads, contents);
                    } catch (ClusterException e) {
                        throw giveUpAfterSending(identity.toString(), uploads, e);
                    }
                }
            }
        }
    }

    /** The last step of a submission, after which the run may exist whatever this client hears. */
    Reply.Admission record(Request.Submit submit) {
        Reply reply;
        try {
            reply = line.answerTo(submit, Reply.Admission.class);
        } catch (ClusterException silence) {
            throw new UnconfirmedSubmissionException(submit.identity(), silence);
        }
        if (reply instanceof Reply.Refused refused) {
            throw new ClusterException(refused.why());
        }
        return (Reply.Admission) reply;
    }

    /** Has the leader check the code while this client gets on with the rest. It does not wait for the leader. */
    private void beginCheck(Originals code) {
        Thread.startVirtualThread(() -> {
            byte[] originals = SecondCheck.encode(code);
            if (originals.length <= Request.BeginCheck.MOST_BYTES) {
                line.tell(new Request.BeginCheck(originals));
            }
        });
    }

    /** Takes the nodes that are yet to come to be like the largest that is live. */
    private int[] coresByNode(ClusterStatus cluster) {
        int[] live = cluster.live().stream()
                .filter(node -> !node.draining() && node.who().build().equals(Build.id()))
                .mapToInt(node -> node.who().cores())
                .toArray();
        int largest = IntStream.of(live).max().orElse(1);
        int coming = Math.ceilDiv(Math.max(0, expectedCores - IntStream.of(live).sum()), largest);
        return IntStream.concat(
                        IntStream.of(live), IntStream.generate(() -> largest).limit(coming))
                .toArray();
    }

    private List<BlobRef> await(Uploads uploads, List<byte[]> contents) {
        awaitInput(uploads);
        long bytes = uploads.bytes();
        return contents.stream()
                .map(content -> transfers.await(
                        blobs.storing(uploads.of(content)), bytes, "store the program", uploads::holdIfDue))
                .toList();
    }

    private SortedMap<String, List<BlobRef>> awaitInput(Uploads uploads) {
        try {
            transfers.await(
                    uploads.input().transfer(), InputUpload.MOST_BYTES_AT_ONCE, "store the input", uploads::holdIfDue);
        } catch (ClusterException e) {
            throw e.getCause() instanceof UnreadableInputError unreadable ? unreadable.asRefusal() : e;
        }
        return uploads.input().chunksByFile();
    }

    private void startAgain(Uploads uploads, List<BlobRef> lacking, int attempt) {
        if (attempt == MOST_UPLOADS) {
            throw new ClusterException(
                    "could not store the program: too few of the machines that stay kept it; `idem status` shows which are down, full or draining");
        }
        blobs.doubtHoldersOf(lacking);
        LeaderClient.pause(Timeouts.RETRY.multipliedBy(attempt));
        line.outline();
        uploads.startAgain(lacking);
    }

    /** The leader also asks for blobs again if they have gone while it recorded the run, which then exists. */
    private ClusterException giveUpAfterSending(String identity, Uploads uploads, ClusterException why) {
        if (isSurelyAbsent(identity)) {
            return giveUp(uploads, why);
        }
        return new UnconfirmedSubmissionException(identity, why);
    }

    private boolean isSurelyAbsent(String identity) {
        try {
            return line.outline(identity).runs().stream()
                    .noneMatch(run -> run.identity().equals(identity));
        } catch (ClusterException silence) {
            return false;
        }
    }

    /** Makes room for the runs that are under way. If the leader does not hear of it, the blobs only stay longer. */
    private ClusterException giveUp(Uploads uploads, ClusterException why) {
        line.tell(new Request.GiveUp(uploads.giveUp()));
        return why;
    }
}
