package idem.engine.skipping;

import idem.engine.plan.Plan;
import idem.engine.ports.BlobRef;
import idem.engine.reuse.Hashing;
import idem.engine.run.RunState;
import idem.engine.run.SkipReport;
import idem.engine.run.SkippedPart;
import idem.engine.run.Skipping;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.Thrown;
import idem.verifier.program.ObjectIds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes a smaller plan of a whole one, by comparing its wiring with a base's. It is a pure function of the two. */
public final class SkipPlanner {
    private static final int MOST_CHANGES_NAMED = 20;

    /** So much work is not worth weighing. */
    private static final long TRIFLE_NS = 1_000_000_000;

    /** A guess may fail at the last reply, and all that has run is then lost. */
    private static final double MOST_AT_STAKE = 0.1;

    /** A smaller plan records nothing, so one that saves little would leave later edits to be compared with an ever older run. */
    private static final double MOST_RUNNING = 0.8;

    /** What a run that finished has left. The first two are encoded. */
    public record Base(long number, byte[] fingerprints, byte[] profiles, Outcome outcome) {}

    /** The plan and the {@link SkippedPart} of the outcome, both encoded. */
    public record Smaller(byte[] plan, byte[] skippedPart) {}

    /** Has a smaller plan unless the report says why not. */
    public record Decision(SkipReport report, @Nullable Smaller smaller) {
        /** Yields the state that a run is to begin with, once what that needs has been stored. */
        public CompletableFuture<RunState> appliedTo(
                RunState whole, Function<byte[], CompletableFuture<BlobRef>> store) {
            BlobRef fingerprints = whole.skipping().fingerprints();
            return smaller == null
                    ? CompletableFuture.completedFuture(
                            whole.with(new Skipping(fingerprints, null, null, null, report)))
                    : store.apply(smaller.plan)
                            .thenCombine(
                                    store.apply(smaller.skippedPart),
                                    (plan, part) -> whole.with(
                                            plan, new Skipping(fingerprints, null, whole.plan(), part, report)));
        }
    }

    private final Base base;
    private final Profiles profiles;
    private final long objectsNs;
    private final Comparison wirings;
    private final BitSet changed = new BitSet();
    private final List<SkipReport.Change> changes = new ArrayList<>();

    private SkipPlanner(Fingerprints now, Base base) {
        this.base = base;
        profiles = Profiles.decode(base.profiles);
        objectsNs = profiles.objects().stream().mapToLong(Profile::costNs).sum();
        wirings = new Comparison(now, Fingerprints.decode(base.fingerprints), profiles.objects());
        for (int id = 0; id < wirings.size(); id++) {
            Optional<String> cause = wirings.changeOf(id);
            changed.set(id, cause.isPresent());
            if (cause.isPresent() && changes.size() < MOST_CHANGES_NAMED) {
                changes.add(new SkipReport.Change(now.of(id).name(), cause.get()));
            }
        }
    }

    /**
     * Decides what a run may skip. Both runs must be of this build.
     *
     * @param recheckGap about one in so many of the objects that could be skipped runs all the same, and is compared; none if it is 0
     */
    public static Decision decide(byte[] wholePlan, byte[] fingerprints, Base base, int recheckGap) {
        return objectionTo(base.outcome)
                .map(why -> new Decision(SkipReport.declined("in run " + base.number + ", " + why), null))
                .orElseGet(() -> new SkipPlanner(Fingerprints.decode(fingerprints), base)
                        .decide(
                                wholePlan,
                                Hashing.prefixOf(new Hashing().add(fingerprints).finish()),
                                recheckGap));
    }

    /** An outcome has only sums of these, from which no object's part can be taken. */
    private static Optional<String> objectionTo(Outcome outcome) {
        if (!outcome.succeeded()) {
            return Optional.of("objects halted or were left waiting");
        } else if (outcome.children().count() > 0) {
            return Optional.of("objects had children");
        } else if (!outcome.thrown().equals(Thrown.NONE)) {
            return Optional.of("requests or tasks threw");
        }
        return Optional.empty();
    }

    private Decision decide(byte[] wholePlan, long chance, int recheckGap) {
        var cuts = new Cut.Finder(wirings, changed);
        Cut plain = cuts.withoutGuess(_ -> false);
        Cut cut = cuts.withGuess()
                .filter(guess -> guess.running().cardinality() < plain.running().cardinality() && isWorthRisking(guess))
                .orElseGet(() -> cuts.withoutGuess(id -> recheckGap > 0
                        && Math.floorMod(ObjectIds.mix(chance + id), recheckGap) == 0
                        && isCheapToRecheck(id)));
        int skipped = wirings.size() - cut.running().cardinality();
        if (skipped == 0 || costNs(cut.running().stream()) > Math.max(TRIFLE_NS, MOST_RUNNING * objectsNs)) {
            String why = (skipped == 0 ? "every" : "nearly every")
                    + " object has changed, is reached by a change, or is needed by one that is";
            return new Decision(report(0, why), null);
        }
        Role[] roles = IntStream.range(0, wirings.size())
                .mapToObj(id -> roleOf(id, cut))
                .toArray(Role[]::new);
        byte[] plan = Plan.decode(wholePlan).smaller(skipsOf(roles, cut)).encode();
        return new Decision(
                report(skipped, ""), new Smaller(plan, partOf(roles, cut).encode()));
    }

    private SkipReport report(int skipped, String whyNot) {
        return new SkipReport(base.number, wirings.size(), skipped, whyNot, changed.cardinality(), changes);
    }

    /** The tasks of clean objects are remembered. What the others' cost is not known, so they count as the average. */
    private boolean isWorthRisking(Cut guess) {
        long workNs = Math.max(profiles.workNs(), objectsNs);
        double tasksNs = (double) (workNs - objectsNs) * guess.dirty().cardinality() / wirings.size();
        return costNs(guess.running().stream()) + tasksNs <= Math.max(TRIFLE_NS, MOST_AT_STAKE * workNs);
    }

    /** One that would bring others with it is left alone, as is one whose history can't be compared. */
    private boolean isCheapToRecheck(int id) {
        return wirings.canBeFed(id)
                && !wirings.hasShiftedHistory(id)
                && wirings.profileOf(id).costNs() <= objectsNs / 100
                && wirings.now.of(id).answerers().length == 0;
    }

    private long costNs(IntStream ids) {
        return ids.filter(id -> !wirings.isNew(id))
                .mapToLong(id -> wirings.profileOf(id).costNs())
                .sum();
    }

    private Role roleOf(int id, Cut cut) {
        if (cut.running().get(id)) {
            return Role.RUNS;
        } else if (wirings.hasShiftedHistory(id)) {
            return Role.REFOLDS;
        }
        return wirings.profileOf(id).resultWords() > 0 ? Role.REPUBLISHES : Role.ABSENT;
    }

    @SuppressWarnings("EnumOrdinal") // A plan is only read by the build that wrote it.
    private Skips skipsOf(Role[] roles, Cut cut) {
        byte[] ordinals = new byte[roles.length];
        Map<Integer, Skips.Cue> cues = new TreeMap<>();
        for (int id = 0; id < roles.length; id++) {
            ordinals[id] = (byte) roles[id].ordinal();
            Skips.Cue cue = switch (roles[id]) {
                case RUNS -> feedingOf(id, cut);
                case ABSENT -> null;
                case REPUBLISHES -> new Skips.Cue(wirings.profileOf(id).resultWords(), 0, false, List.of());
                case REFOLDS -> new Skips.Cue(wirings.profileOf(id).historyWords(), 0, false, List.of());
            };
            if (cue != null) {
                cues.put(id, cue);
            }
        }
        return new Skips(new Hashing().add(base.fingerprints).finish(), ordinals, wirings.idOfBase, cues);
    }

    private Skips.@Nullable Cue feedingOf(int id, Cut cut) {
        int[] skipped = IntStream.of(wirings.now.of(id).senders())
                .filter(sender -> !cut.running().get(sender))
                .toArray();
        if (skipped.length == 0 && id != cut.hub()) {
            return null;
        }
        Profile profile = wirings.profileOf(id);
        long requests = 0;
        List<Skips.ChannelEnd> ends = new ArrayList<>();
        for (int sender : skipped) {
            int place = wirings.placeInBase(sender, id);
            requests += profile.requests()[place];
            if (wirings.now.kindOf(id).isMerged()) {
                Skips.ChannelEnd end = profile.ends().get(place);
                ends.add(new Skips.ChannelEnd(sender, end.key(), end.isClosed()));
            }
        }
        return new Skips.Cue(profile.historyWords(), requests, id == cut.hub(), ends);
    }

    private SkippedPart partOf(Role[] roles, Cut cut) {
        Map<Integer, History> skipped = new TreeMap<>();
        Map<Integer, Long> repeated = new TreeMap<>();
        Map<String, Long> requests = new HashMap<>();
        for (int id = 0; id < roles.length; id++) {
            if (cut.dirty().get(id) || wirings.hasShiftedHistory(id)) {
                continue;
            }
            History history = base.outcome.histories().get(wirings.idInBase(id));
            if (roles[id] == Role.RUNS) {
                repeated.put(id, history.hash());
            } else {
                skipped.put(id, history);
                wirings.profileOf(id).served().forEach((method, count) -> requests.merge(method, count, Long::sum));
            }
        }
        return new SkippedPart(skipped, requests, repeated);
    }
}
