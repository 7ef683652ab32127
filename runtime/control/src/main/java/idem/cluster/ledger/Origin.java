package idem.cluster.ledger;

import idem.cluster.transport.Build;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.Originals;
import idem.verifier.stored.Tag;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What a run was made from, kept so that its results can be checked against the reference later.
 *
 * @param jar the program as it was submitted
 * @param codeSha256 of the classes that passed the check, which covers libraries outside the jar too
 * @param inputs an encoded {@link InputHashes}, which has no bound and so stays out of the log
 * @param build the only one that may run it, as {@link idem.cluster.transport.Build#describe} puts it
 * @param submittedAtMillis by the client's wall clock; it is only ever shown
 * @param earlierBuilds those that it has been pinned to before, in order
 * @param submitter the name in the client's certificate, which the leader puts here; empty if a build without roles accepted it
 */
public record Origin(
        @Tag(1) String name,
        @Tag(2) BlobRef jar,
        @Tag(3) String codeSha256,
        @Tag(4) BlobRef inputs,
        @Tag(5) String jdk,
        @Tag(6) String build,
        @Tag(7) long submittedAtMillis,
        @Tag(20) RunOptions booking,
        @Tag(40) List<EarlierBuild> earlierBuilds,
        @Tag(50) String submitter,
        @Tag(60) ProgramDigest digest) {

    /** A build on which the run could not go on, and how many {@code results} it had saved by then. */
    public record EarlierBuild(
            @Tag(1) String build,
            @Tag(2) String codeSha256,
            @Tag(3) int results) {}

    private static final BlobRef NO_BLOB = new BlobRef("0".repeat(64), 0, List.of());

    /** Of a run that a recovery knows only by its results. */
    public static final Origin UNKNOWN =
            new Origin("unknown", NO_BLOB, NO_BLOB.sha256(), NO_BLOB, "unknown", "unknown", 0);

    public Origin {
        booking = Objects.requireNonNullElse(booking, RunOptions.NONE);
        digest = Objects.requireNonNullElse(digest, ProgramDigest.UNKNOWN);
    }

    public Origin(
            String name,
            BlobRef jar,
            String codeSha256,
            BlobRef inputs,
            String jdk,
            String build,
            long submittedAtMillis) {
        this(name, jar, codeSha256, inputs, jdk, build, submittedAtMillis, RunOptions.NONE);
    }

    public Origin(
            String name,
            BlobRef jar,
            String codeSha256,
            BlobRef inputs,
            String jdk,
            String build,
            long submittedAtMillis,
            RunOptions booking) {
        this(
                name,
                jar,
                codeSha256,
                inputs,
                jdk,
                build,
                submittedAtMillis,
                booking,
                List.of(),
                "",
                ProgramDigest.UNKNOWN);
    }

    /** Two of a jar's programs may reach the same classes, so the name of the one that wires the run counts too. */
    public static String codeSha256Of(CheckedProgram program) {
        return codeSha256Of(program.originals(), program.classes());
    }

    public static String codeSha256Of(Originals originals, SortedMap<String, byte[]> classes) {
        byte[] entry = originals.entryClass().getBytes(StandardCharsets.UTF_8);
        return Sha256.ofAll(
                Stream.concat(Stream.of(entry), classes.values().stream()).toList());
    }

    /** Returns what the run is called: the name that it was given, or else its program's. */
    public String title() {
        return checks().isTwin() ? "twin of " + name : booking.name().isEmpty() ? name : booking.name();
    }

    public Checks checks() {
        return booking.checks();
    }

    /** Leaves out those that are unknown. */
    public Stream<BlobRef> blobs() {
        return Stream.of(jar, inputs).filter(Origin::isKnown);
    }

    public static boolean isKnown(BlobRef blob) {
        return !blob.sha256().equals(NO_BLOB.sha256());
    }

    /** Returns the {@link NodeIdentity#build} of the nodes that may run it. */
    public String buildId() {
        return Build.idOf(build);
    }

    /** Says whether a submission is surely of this program. The rewritten classes tell only within a build. */
    public boolean hasProgramOf(Origin submitted) {
        return Stream.concat(Stream.of(asEarlierBuild(0)), earlierBuilds.stream())
                .filter(known -> known.build.equals(submitted.build))
                .findFirst()
                .map(known -> known.codeSha256.equals(submitted.codeSha256))
                .orElseGet(() -> codeSha256.equals(submitted.codeSha256)
                        || (digest.isKnown() && digest.classFilesSha256().equals(submitted.digest.classFilesSha256()))
                        || (submitted.digest.isAllInJar() && jar.sha256().equals(submitted.jar.sha256())));
    }

    public Origin withBlobs(UnaryOperator<BlobRef> change) {
        return new Origin(
                name,
                change.apply(jar),
                codeSha256,
                change.apply(inputs),
                jdk,
                build,
                submittedAtMillis,
                booking,
                earlierBuilds,
                submitter,
                digest);
    }

    public Origin submittedBy(String who) {
        return new Origin(
                name, jar, codeSha256, inputs, jdk, build, submittedAtMillis, booking, earlierBuilds, who, digest);
    }

    Origin with(Reuse granted) {
        return new Origin(
                name,
                jar,
                codeSha256,
                inputs,
                jdk,
                build,
                submittedAtMillis,
                booking.with(granted),
                earlierBuilds,
                submitter,
                digest);
    }

    public Origin with(ProgramDigest known) {
        return new Origin(
                name, jar, codeSha256, inputs, jdk, build, submittedAtMillis, booking, earlierBuilds, submitter, known);
    }

    /** Returns the origin of a twin that a node has wired for the run which has this one, and this identity. */
    public Origin ofTwin(String identity, Rewiring twin) {
        RunOptions options = RunOptions.NONE.with(checks().ofTwin(identity));
        return new Origin(name, jar, twin.codeSha256(), inputs, twin.jdk(), twin.build(), submittedAtMillis, options)
                .submittedBy(submitter)
                .with(digest);
    }

    /** Replaces what a client has said of its wiring by what a node has found. */
    public Origin wiredAs(Rewiring first, ProgramDigest found) {
        return new Origin(name, jar, first.codeSha256(), inputs, first.jdk(), first.build(), submittedAtMillis, booking)
                .submittedBy(submitter)
                .with(found);
    }

    Origin after(Rewiring next, int savedResults) {
        List<EarlierBuild> earlier = Stream.concat(earlierBuilds.stream(), Stream.of(asEarlierBuild(savedResults)))
                .toList();
        return new Origin(
                name,
                jar,
                next.codeSha256(),
                inputs,
                next.jdk(),
                next.build(),
                submittedAtMillis,
                booking,
                earlier,
                submitter,
                digest);
    }

    private EarlierBuild asEarlierBuild(int savedResults) {
        return new EarlierBuild(build, codeSha256, savedResults);
    }
}
