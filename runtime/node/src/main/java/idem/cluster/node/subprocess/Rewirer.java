package idem.cluster.node.subprocess;

import idem.api.InvalidInputException;
import idem.cluster.input.ChunkedFile;
import idem.cluster.input.WiringFiles;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.ProgramDigest;
import idem.cluster.ledger.Rewiring;
import idem.cluster.ledger.StoredBlobs;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Build;
import idem.engine.plan.SecondCheck;
import idem.engine.plan.Submission;
import idem.engine.ports.BlobRef;
import idem.engine.wire.MalformedException;
import idem.engine.wire.RecordCodec;
import idem.verifier.BadProgramException;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.input.FileContent;
import idem.verifier.input.UnreadableInputError;
import idem.verifier.outcome.TapeFormat;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.Originals;
import idem.verifier.refusal.RefusedException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The process in which a node checks and wires a program anew, as a client does. A {@link RewireProcess} starts it, and fetches and
 * stores blobs for it. Each message has its length before it, in four bytes.
 *
 * <pre>
 * standard input:  the request | an answer to each call: a blob's bytes, its reference, or a hash
 * standard output: calls, of which the last is End
 * </pre>
 */
public final class Rewirer {
    static final RecordCodec<Request.Rewire> REQUESTS = RecordCodec.of(Request.Rewire.class);
    static final RecordCodec<Call> CALLS = RecordCodec.of(Call.class);
    static final RecordCodec<BlobRef> BLOBS = RecordCodec.of(BlobRef.class);

    /** For a wiring that has ended once, but perhaps with a raised limit, and with the optimizing compiler. */
    private static final Duration WIRING_LIMIT = Duration.ofMinutes(30);

    /** This process lacks the optimizing compiler. */
    private static final int SLOWER_THAN_A_CLIENT = 2;

    sealed interface Call {
        record Fetch(BlobRef blob) implements Call {}

        /** Asks for the hash of the object in a bucket that has these chunks, which a server may remember. */
        record HashObject(List<BlobRef> chunks) implements Call {}

        record Store(byte[] content) implements Call {}

        record End(Reply reply) implements Call {}
    }

    private final InputStream in;
    private final OutputStream out;

    private Rewirer(InputStream in, OutputStream out) {
        this.in = in;
        this.out = out;
    }

    public static void main(String[] arguments) throws IOException {
        CheckProcess.endWithParent();
        var rewirer = new Rewirer(System.in, OwnOutput.open());
        Reply reply = rewirer.answer(REQUESTS.decode(receive(rewirer.in)));
        send(rewirer.out, CALLS.encode(new Call.End(reply)));
    }

    static void send(OutputStream out, byte[] message) throws IOException {
        new DataOutputStream(out).writeInt(message.length);
        out.write(message);
        out.flush();
    }

    static byte[] receive(InputStream in) throws IOException {
        var data = new DataInputStream(in);
        byte[] message = new byte[data.readInt()];
        data.readFully(message);
        return message;
    }

    private Reply answer(Request.Rewire request) {
        if (!request.build().equals(Build.id())) {
            return new Reply.NotYet(
                    "this node's JDK or Idem has been replaced while it ran, so it can wire no run anew; restart it");
        }
        boolean isOnly = request.terms().isOnly();
        try {
            return wire(request);
        } catch (RefusedException refused) {
            return isOnly
                    ? new Reply.Unfit(
                            "the check refuses the program, for " + SecondCheck.describe(refused)
                                    + "; `idem check` tells more",
                            true)
                    : new Reply.Refused("the check now refuses it, for " + SecondCheck.describe(refused));
        } catch (IOException e) {
            return new Reply.Refused("the node can't write the jar to its temporary folder (" + e + ")");
        } catch (BadProgramException | InvalidInputException e) {
            String why = String.valueOf(e.getMessage());
            return isOnly && !(e.getCause() instanceof UnreadableInputError)
                    ? new Reply.Unfit(why, false)
                    : new Reply.Refused(why);
        } catch (UnreadableInputError | MalformedException e) {
            return new Reply.Refused(String.valueOf(e.getMessage()));
        }
    }

    private Reply wire(Request.Rewire request) throws IOException {
        WiringFiles listed = WiringFiles.CODEC.decode(fetch(request.files()));
        byte[] sent = fetch(request.originals());
        Origin origin = request.claimed();
        ClaimedOrigin claim = origin == null
                ? null
                : new ClaimedOrigin(fetch(origin.jar()), StoredBlobs.inputHashes(fetch(origin.inputs())));

        Originals code = SecondCheck.decode(sent);
        ProgramSource source = claim == null ? ProgramSource.of(code) : claim.source(code);
        Duration limit = request.terms().isOnly()
                ? Duration.ofMillis(Math.min(request.terms().limitMs(), WIRING_LIMIT.toMillis() / SLOWER_THAN_A_CLIENT))
                        .multipliedBy(SLOWER_THAN_A_CLIENT)
                : WIRING_LIMIT;
        CheckedProgram program = Verifier.check(source, listed.open(this::fetch), limit);
        WiringFiles files = listed.handingOver(program.input());
        if (!files.handedOver().keySet().containsAll(program.input().files().keySet())) {
            return new Reply.Refused("its wiring now hands other files to its objects");
        }
        if (claim == null) {
            // The first check may have read class files that this one did not, and that a third build's will need.
            return new Reply.Rewired(cutAndStore(program, files, sent, request), ProgramDigest.UNKNOWN);
        }
        Optional<String> unauditable = request.isAudited() ? TapeFormat.objectionToAuditOf(program) : Optional.empty();
        if (unauditable.isPresent()) {
            return new Reply.Unfit(unauditable.get(), false);
        }
        return claim.objectionTo(program, files, this::sha256Of)
                .or(() -> listed.objectionTo(program.input(), this::fetch))
                .<Reply>map(Reply.Refused::new)
                .orElseGet(() -> new Reply.Rewired(
                        cutAndStore(program, files, SecondCheck.encode(program.originals()), request),
                        ProgramDigest.of(program.originals(), claim.jar())));
    }

    private Rewiring cutAndStore(CheckedProgram program, WiringFiles files, byte[] originals, Request.Rewire request) {
        Request.Cut cut = request.terms().cut();
        Submission plain = Submission.of(program, cut.nodes(), cut.cores(), _ -> {}, files::handedOver);
        Origin claimed = request.claimed();
        Submission recorded = claimed == null
                ? plain
                : claimed.booking().reuse().preparation(program).apply(plain);
        Submission submission = request.isAudited() ? recorded.audited() : recorded;
        byte[] fingerprints = submission.fingerprints();
        List<BlobRef> packs = Stream.concat(submission.packs().stream(), Stream.of(originals))
                .map(this::store)
                .toList();
        return new Rewiring(
                Build.describe(),
                Runtime.version().toString(),
                Origin.codeSha256Of(program),
                store(submission.plan()),
                packs,
                submission.shards(),
                submission.line(),
                fingerprints == null ? null : store(fingerprints));
    }

    private String sha256Of(FileContent file) {
        String ofObject =
                file instanceof ChunkedFile stored && stored.chunks().getFirst().isInBucket()
                        ? new String(call(new Call.HashObject(stored.chunks())), StandardCharsets.US_ASCII)
                        : "";
        return ofObject.isEmpty() ? file.sha256() : ofObject;
    }

    private byte[] fetch(BlobRef blob) {
        return call(new Call.Fetch(blob));
    }

    private BlobRef store(byte[] content) {
        return BLOBS.decode(call(new Call.Store(content)));
    }

    private synchronized byte[] call(Call call) {
        try {
            send(out, CALLS.encode(call));
            return receive(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
