package idem.engine.skipping;

import idem.engine.plan.Plan;
import idem.engine.reuse.Hashing;
import idem.engine.run.SkipReport;
import idem.engine.run.SkippedPart;
import idem.engine.wire.Deflation;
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
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Makes a smaller plan of a whole one, by comparing its wiring with a base's. It is a pure function of the two. */
public final class SkipPlanner {
    private static final int MOST_CHANGES_NAMED = 20;

    /** So much work is not worth weighing. */
    private static final long TRIFLE_NS = 1_000_000_000;

    /** A guess may fail at the last reply, and all that has run is then lost. */
    private static final double MOST_AT_STAKE = 0.1;

    /** A probe that saves this part of a short run is worth its second start. */
    private static final double LEAST_PROBED_AWAY = 0.2;

    /** A smaller plan records nothing. So a run runs whole, unless that costs much more. */
    private static final double MOST_RUNNING = 0.8;

    private static final int NS_PER_WORD_READ = 8;

    /** What a decision may hold at once for each byte that it reads. It was 5 for 100,000 objects of one sender each, and edges cost more. */
    public static final int HEAP_BYTES_PER_BYTE = 7;

    /** What a run that finished has left. The first two are encoded. */
    public record Base(long number, byte[] fingerprints, byte[] profiles, Outcome outcome) {}

    private final Base base;
    private final Profiles profiles;
    private final long objectsNs;
    private final Comparison wirings;
    private final BitSet changed = new BitSet();
    private final List<SkipReport.Change> changes = new ArrayList<>();

    private SkipPlanner(Fingerprints now, Base base, Profiles profiles) {
        this.base = base;
        this.profiles = profiles;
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
        Profiles profiles = Profiles.decode(base.profiles);
        return objectionTo(base.outcome, profiles)
                .map(why -> Decision.whole(SkipReport.declined("in run " + base.number + ", " + why)))
                .orElseGet(() -> new SkipPlanner(Fingerprints.decode(fingerprints), base, profiles)
                        .decide(
                                Plan.decode(wholePlan),
                                Hashing.prefixOf(new Hashing().add(fingerprints).finish()),
                                recheckGap));
    }

    /**
     * Says, without decoding them, whether a decision on these would fit in so much heap.
     *
     * @param outcomeBytes the size of the base's outcome, as it is stored
     */
    public static boolean fits(
            byte[] wholePlan, List<byte[]> fingerprints, byte[] profiles, long outcomeBytes, long heapBytes) {
        long left = heapBytes / HEAP_BYTES_PER_BYTE - outcomeBytes;
        left -= Deflation.inflatedSize(wholePlan, left + 1);
        left -= Deflation.inflatedSize(profiles, left + 1);
        for (byte[] some : fingerprints) {
            left -= Fingerprints.inflatedSize(some, left + 1);
        }
        return left >= 0;
    }

    /** An outcome has only sums of the first three, from which no object's part can be taken. */
    private static Optional<String> objectionTo(Outcome outcome, Profiles profiles) {
        if (!outcome.succeeded()) {
            return Optional.of("objects halted or were left waiting");
        } else if (outcome.children().count() > 0) {
            return Optional.of("objects had children");
        } else if (!outcome.thrown().equals(Thrown.NONE)) {
            return Optional.of("requests or tasks threw");
        } else if (profiles.objects().size() != outcome.histories().size()) {
            return Optional.of("a node kept no record of its objects");
        }
        return Optional.empty();
    }

    private Decision decide(Plan whole, long chance, int recheckGap) {
        IntPredicate isRechecked = id ->
                recheckGap > 0 && Math.floorMod(ObjectIds.mix(chance + id), recheckGap) == 0 && isCheapToRecheck(id);
        var cuts = new Cut.Finder(wirings, changed);
        Cut plain = cuts.withoutGuess(isRechecked);
        Cut cut = cuts.withGuess()
                .filter(guess -> guess.running().cardinality() < plain.running().cardinality()
                        && isWorthRisking(guess.running(), guess.dirty()))
                .orElse(plain);
        Decision decision = decisionFor(cut, whole);
        return cuts.probe(isRechecked)
                .filter(probe -> isWorthRisking(probe.running(), probe.senders())
                        && isWorthSkipping(probe.ifSame())
                        && isWorthProbing(probe, cut))
                .map(probe -> decision.after(planOf(probe, whole), decisionFor(probe.ifSame(), whole)))
                .orElse(decision);
    }

    private Decision decisionFor(Cut cut, Plan whole) {
        int skipped = wirings.size() - cut.running().cardinality();
        if (!isWorthSkipping(cut)) {
            String why = (skipped == 0 ? "every" : "nearly every")
                    + " object has changed, is reached by a change, or is needed by one that is";
            return Decision.whole(report(0, why));
        }
        Role[] roles = IntStream.range(0, wirings.size())
                .mapToObj(id -> roleOf(id, cut))
                .toArray(Role[]::new);
        byte[] plan = planOf(id -> roles[id], id -> cueOf(id, roles[id], cut), whole);
        return new Decision(
                report(skipped, ""),
                new Decision.Smaller(plan, partOf(roles, cut).encode()),
                null);
    }

    private boolean isWorthSkipping(Cut cut) {
        return cut.running().cardinality() < wirings.size()
                && costNs(cut.running()) <= Math.max(TRIFLE_NS, MOST_RUNNING * objectsNs);
    }

    /** The probed objects run twice, and the run starts twice. */
    private boolean isWorthProbing(Probe probe, Cut otherwise) {
        long savedNs = costNs(otherwise.running()) - costNs(probe.ifSame().running()) - costNs(probe.running());
        return probe.ifSame().running().cardinality() < otherwise.running().cardinality()
                && (objectsNs <= TRIFLE_NS || savedNs > Math.min(TRIFLE_NS, LEAST_PROBED_AWAY * objectsNs));
    }

    private SkipReport report(int skipped, String whyNot) {
        return new SkipReport(base.number, wirings.size(), skipped, whyNot, changed.cardinality(), changes);
    }

    /** The tasks of clean objects are remembered. What the others' cost is not known, so they count as the average. */
    private boolean isWorthRisking(BitSet running, BitSet dirty) {
        long workNs = Math.max(profiles.workNs(), objectsNs);
        double tasksNs = (double) (workNs - objectsNs) * dirty.cardinality() / wirings.size();
        return costNs(running) + tasksNs <= Math.max(TRIFLE_NS, MOST_AT_STAKE * workNs);
    }

    /** One that would bring others with it is left alone, as is one whose history can't be compared. */
    private boolean isCheapToRecheck(int id) {
        return wirings.canBeFed(id)
                && !wirings.hasShiftedHistory(id)
                && wirings.profileOf(id).costNs() <= objectsNs / 100
                && wirings.now.of(id).answerers().length == 0;
    }

    private long costNs(BitSet ids) {
        return ids.stream()
                .filter(id -> !wirings.isNew(id))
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
    private byte[] planOf(IntFunction<Role> roles, IntFunction<Optional<Skips.Cue>> cueOf, Plan whole) {
        byte[] ordinals = new byte[wirings.size()];
        Map<Integer, Skips.Cue> cues = new TreeMap<>();
        long[] costNs = new long[ordinals.length];
        IntStream.range(0, ordinals.length).forEach(id -> {
            ordinals[id] = (byte) roles.apply(id).ordinal();
            costNs[id] = roles.apply(id) == Role.RUNS && !wirings.isNew(id)
                    ? wirings.profileOf(id).costNs()
                    : 0;
            cueOf.apply(id).ifPresent(cue -> {
                cues.put(id, cue);
                costNs[id] += NS_PER_WORD_READ * cue.words();
            });
        });
        var skips = new Skips(
                new Hashing().add(base.fingerprints).finish(), ordinals, wirings.idOfBase, whole.shardOf(), cues);
        // An image in several packs is too large to be read again for the sake of one object.
        IntPredicate mayLeave = shard -> whole.firstPack()[shard] == whole.lastPack()[shard];
        return whole.smaller(skips, Spreading.of(whole.shardOf(), whole.firstPack().length, costNs, mayLeave))
                .encode();
    }

    private byte[] planOf(Probe probe, Plan whole) {
        return planOf(
                id -> probe.running().get(id) ? Role.RUNS : probe.examined().get(id) ? Role.EXAMINES : Role.ABSENT,
                id -> probe.running().get(id)
                        ? feedingOf(id, probe.running(), false)
                        : probe.examined().get(id)
                                ? Optional.of(cueFor(
                                        id, wirings.tapeToExamine(id).orElseThrow(), probe.senders()::get, false))
                                : Optional.empty(),
                whole);
    }

    private Optional<Skips.Cue> cueOf(int id, Role role, Cut cut) {
        return switch (role) {
            case RUNS -> feedingOf(id, cut.running(), id == cut.hub());
            case ABSENT, EXAMINES -> Optional.empty();
            case REPUBLISHES ->
                Optional.of(new Skips.Cue(Tape.RESULTS, wirings.profileOf(id).resultWords(), 0, false, List.of()));
            case REFOLDS ->
                Optional.of(new Skips.Cue(Tape.HISTORY, wirings.profileOf(id).historyWords(), 0, false, List.of()));
        };
    }

    private Optional<Skips.Cue> feedingOf(int id, BitSet running, boolean isHub) {
        return isHub || !IntStream.of(wirings.now.of(id).senders()).allMatch(running::get)
                ? Optional.of(cueFor(id, Tape.HISTORY, sender -> !running.get(sender), isHub))
                : Optional.empty();
    }

    /** Describes what some of an object's senders sent it in the base. */
    private Skips.Cue cueFor(int id, Tape tape, IntPredicate isChosen, boolean isHub) {
        Profile profile = wirings.profileOf(id);
        long requests = 0;
        List<Skips.ChannelEnd> ends = new ArrayList<>();
        for (int sender :
                IntStream.of(wirings.now.of(id).senders()).filter(isChosen).toArray()) {
            int place = wirings.placeInBase(sender, id);
            requests += profile.requests()[place];
            ends.add(
                    profile.ends().isEmpty()
                            ? new Skips.ChannelEnd(sender, Long.MIN_VALUE, false)
                            : profile.ends().get(place).of(sender));
        }
        return new Skips.Cue(tape, profile.wordsOf(tape), requests, isHub, ends);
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
