package idem.reference;

import idem.api.spi.InputReader;
import idem.api.spi.NamedFuture;
import idem.reference.Reference.PieceSink;
import idem.reference.Reference.Served;
import idem.verifier.logs.LogMessage;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.Thrown;
import idem.verifier.outcome.Trace;
import idem.verifier.outcome.Traces;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.ObjectIds;
import idem.verifier.program.Steps;
import idem.verifier.program.WiredObject;
import idem.verifier.program.WiredPublisher;
import idem.verifier.program.WiredReference;
import idem.verifier.program.WiringFuture;
import idem.verifier.program.WiringRequest;
import idem.verifier.runtime.Forwarder;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.lang.ref.WeakReference;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the objects of one run have in common, and how that run starts and ends. */
final class Run {
    private static final Cleaner CLEANER = Cleaner.create();

    final Motion motion;
    final TaskTurns taskTurns;
    final Consumer<LogMessage> log;
    final RequestTypes requestTypes = new RequestTypes();
    final AtomicReference<Steps> steps = new AtomicReference<>(Steps.NONE);
    final Set<Lane> fullLanes = ConcurrentHashMap.newKeySet();

    /** The children that would have something to report if the run ended now, even if their parents let go of them. */
    final Set<ActiveObject> troubledChildren = ConcurrentHashMap.newKeySet();

    private final CheckedProgram program;
    private final PieceSink results;
    private final OptionalLong perturbation;
    private final Map<Long, Consumer<Served>> tracers;
    private final List<ActiveObject> wired = new ArrayList<>();

    /** Only their references hold them, so the collection that finds a reference dead frees its child too. */
    private final Map<Long, WeakReference<ActiveObject>> callableChildren = new ConcurrentHashMap<>();

    private final Map<Long, Promise<?>> wiringPromises = new HashMap<>();
    private final Set<String> published = new HashSet<>();
    private final Chronicle.ChildSums childSums = new Chronicle.ChildSums();
    private final AtomicReference<Thrown> thrown = new AtomicReference<>(Thrown.NONE);
    private final AtomicReference<Traces> traces = new AtomicReference<>(Traces.NONE);

    /** Null if all objects run. */
    private @Nullable Part part;

    private List<MessageDigest> tapeDigests = List.of();

    Run(
            CheckedProgram program,
            PieceSink results,
            OptionalLong perturbation,
            Map<Long, Consumer<Served>> tracers,
            @Nullable Relief relief,
            Consumer<LogMessage> log) {
        this.log = log;
        this.motion = new Motion(relief);
        this.taskTurns = new TaskTurns(relief != null);
        this.program = program;
        this.results = results;
        this.perturbation = perturbation;
        this.tracers = Map.copyOf(tracers);
    }

    InputReader input() {
        return program.input();
    }

    /** Has only some objects run. It must come before {@link #toEnd}. */
    Part restrictTo(BitSet picked, Tapes tapes, Reference.Troubled troubled) {
        part = new Part(program, picked, tapes, troubled, requestTypes);
        return part;
    }

    /** Takes a digest for each wired object, or none at all. It must come before {@link #toEnd}. */
    void hashTapesInto(List<MessageDigest> digests) {
        tapeDigests = digests;
    }

    /** Has the run aborted once a setback keeps one of these results from ever being published. It must come before {@link #toEnd}. */
    void want(Set<String> names) {
        motion.afterSetback(() -> {
            List<ActiveObject> objects = knownObjects();
            Map<ActiveObject, Stranded.Setback> stranded = Stranded.among(objects);
            List<ActiveObject> owing =
                    wired.stream().filter(object -> owesAny(object, names)).toList();
            owing.stream().map(stranded::get).filter(Objects::nonNull).forEach(motion::abortFor);
            // Any other sender stays held back, or it might fill the heap.
            Stranded.lanesThatHoldUp(owing, objects, stranded.keySet(), fullLanes)
                    .forEach(Lane::discard);
        });
    }

    private List<ActiveObject> knownObjects() {
        List<ActiveObject> objects = new ArrayList<>(wired);
        objects.addAll(troubledChildren);
        callableChildren.values().stream()
                .map(WeakReference::get)
                .filter(Objects::nonNull)
                .forEach(objects::add);
        return objects;
    }

    private boolean owesAny(ActiveObject object, Set<String> names) {
        List<String> patterns = ObjectIds.isChild(object.id())
                ? List.of()
                : program.objects().get((int) object.id()).patterns();
        synchronized (published) {
            return !patterns.isEmpty()
                    && names.stream()
                            .anyMatch(name -> !published.contains(name) && WiredPublisher.matchesAny(patterns, name));
        }
    }

    Promise<?> newPromise(long caller, long number, String callee, String method) {
        Promise<?> named = part == null ? null : part.passedOn(caller, number);
        return named != null ? named.of(callee, method) : new Promise<>(caller, number, callee, method);
    }

    Outcome toEnd() {
        program.objects().forEach(this::create);
        program.requests().forEach(this::deliver);
        List<ActiveObject> live = wired.stream()
                .filter(object -> part == null || part.isLive(object.id()))
                .toList();
        live.forEach(ActiveObject::start);
        if (part != null) {
            part.start(this);
        }
        do {
            motion.awaitStandstill(fullLanes);
        } while (!motion.isAborted() && widenSmallestFullLanes());
        synchronized (published) { // A result that was on its way to the sink at an abort has now arrived.
            motion.throwIfAborted();
        }

        List<ActiveObject> all =
                Stream.concat(live.stream(), troubledChildren.stream()).toList();
        return new Outcome(
                wired.stream().map(ActiveObject::history).toList(),
                childSums.total(),
                requestTypes.servedByName(),
                all.stream().flatMap(object -> object.failure().stream()).toList(),
                all.stream().flatMap(object -> object.unfinished().stream()).toList(),
                Objects.requireNonNull(thrown.get()),
                Objects.requireNonNull(traces.get()));
    }

    void threw(Thrown one, Trace trace) {
        var _ = thrown.accumulateAndGet(one, Thrown::plus);
        var _ = traces.accumulateAndGet(Traces.ofFailedFuture(trace), Traces::plus);
    }

    void halted(Trace trace) {
        var _ = traces.accumulateAndGet(Traces.ofHalt(trace), Traces::plus);
    }

    private void create(WiredObject object) {
        long id = wired.size();
        Jitter jitter = new Jitter(perturbation, id);
        List<Lane> lanes = Arrays.stream(object.senders())
                .mapToObj(sender -> new Lane(sender, nameOf(sender), jitter.laneLimitWords()))
                .toList();
        Chronicle chronicle = new Chronicle(id, tracers.get(id), null);
        chronicle.compareWith(part == null ? null : part.followerOf(id));
        if (!tapeDigests.isEmpty()) {
            chronicle.hashTapeInto(tapeDigests.get(wired.size()));
        }
        wired.add(new ActiveObject(
                this,
                new WiredReference(id, object.name(), id),
                object.type(),
                object::state,
                object.statics(),
                lanes,
                chronicle,
                jitter));
    }

    private void deliver(WiringRequest request) {
        ActiveObject receiver = wired.get(request.receiver());
        RequestType type = receiver.requestType(request.method());
        WiringFuture<?> future = request.future();
        Promise<?> promise = null;
        if (future != null) {
            promise = new Promise<>(
                    ObjectIds.WIRING,
                    future.number(),
                    receiver.name(),
                    request.method().getName());
            promise.debtor = receiver;
            wiringPromises.put(future.number(), promise);
        }
        var sent = new Request(
                ObjectIds.WIRING, "the wiring", type, 0, Encoder.arguments(type, request.arguments()), promise);
        receiver.mailbox.addFromWiring(sent);
        if (part != null) {
            part.fromWiring(request.receiver(), sent);
        }
    }

    /** Starts a child, and returns a reference. Once that is unreachable and the child is idle, nothing holds it. */
    Object spawn(
            WiredReference parent, long k, Class<?> type, Function<@Nullable Object, ?> constructor, Words argument) {
        long id = ObjectIds.child(parent.id(), k);
        WiredReference address = new WiredReference(id, ObjectIds.childName(parent.id(), parent.name(), k), id);
        Jitter jitter = new Jitter(perturbation, id);
        Chronicle chronicle = new Chronicle(id, tracers.get(id), childSums);
        chronicle.created(argument);
        List<Lane> lanes = List.of(new Lane(parent.id(), parent.name(), jitter.laneLimitWords()));
        ActiveObject child = new ActiveObject(
                this,
                address,
                type,
                () -> type.cast(constructor.apply(new Decoder(argument).value())),
                null,
                lanes,
                chronicle,
                jitter);

        Object reference = address.heldBy(parent.id()).as(type);
        Forwarder.hold((Forwarder) reference, child);
        Map<Long, WeakReference<ActiveObject>> callable = callableChildren;
        callable.put(id, new WeakReference<>(child));
        CLEANER.register(reference, () -> callable.remove(id));
        child.start();
        return reference;
    }

    /** Parks' rule: a standstill with full queues may be their doing, so the smallest of them get more room. */
    private boolean widenSmallestFullLanes() {
        List<Lane> full = List.copyOf(fullLanes);
        long smallest = full.stream().mapToLong(Lane::limitWords).min().orElse(0);
        full.stream().filter(lane -> lane.limitWords() == smallest).toList().forEach(Lane::widen);
        return !full.isEmpty();
    }

    ActiveObject object(long id) {
        return Objects.requireNonNull(find(id));
    }

    /** Returns null for a child that its parent has let go of. */
    @Nullable
    ActiveObject find(long id) {
        if (!ObjectIds.isChild(id)) {
            return wired.get((int) id);
        }
        WeakReference<ActiveObject> child = callableChildren.get(id);
        return child == null ? null : child.get();
    }

    /** Returns a wired object's name, or null if there is none with that id. */
    @Nullable
    String nameOf(int id) {
        return id >= 0 && id < program.objects().size()
                ? program.objects().get(id).name()
                : null;
    }

    Promise<?> promiseOf(NamedFuture<?> future) {
        return future instanceof Promise<?> promise
                ? promise
                : Objects.requireNonNull(wiringPromises.get(future.number()));
    }

    /** Hands a piece of a result to the sink, or returns false if one by that name has been published. */
    boolean write(String name, byte[] piece, boolean isLast) {
        synchronized (published) {
            boolean isNew = isLast ? published.add(name) : !published.contains(name);
            try {
                if (isNew && !motion.isAborted()) {
                    results.accept(name, piece, isLast);
                }
            } catch (IOException | RuntimeException e) {
                motion.abort("saving " + name, e);
            }
            return isNew;
        }
    }
}
