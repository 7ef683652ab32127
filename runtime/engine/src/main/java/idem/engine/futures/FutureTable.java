package idem.engine.futures;

import idem.engine.calls.SharedParts;
import idem.engine.calls.Values;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The futures of one shard that must be found by name: those that are unresolved or large, those of its own that
 * others may still ask for, and others' {@link ChainCuts links} that it has had their homes keep. Any other cell lives only as long as an object or a queue holds it.
 */
public final class FutureTable {
    private final Values values;
    private final SharedParts sharedParts;
    private final LongPredicate isHome;
    private final Listener listener;
    private final Consumer<Cell> suspension;
    private final Map<FutureName, Cell> cells = new HashMap<>();
    /** Its own links that messages have named since the last checkpoint, which knows nothing of that. */
    private final Set<FutureName> spared = new HashSet<>();

    /** Those of the values in use, in the latest image, to which only futures that are kept for others lead. */
    private Set<FutureName> indirect = Set.of();

    private final RecentCells recent = new RecentCells();
    private final BorrowedParts borrowed = new BorrowedParts(this);
    private final ObservedValues observedValues;

    /** Hears of changes that other shards may care about. */
    public interface Listener {
        /** A future of another shard's was seen unresolved. */
        void wanted(FutureName name);

        void noLongerWanted(FutureName name);

        /** Nothing here refers to a large value of another shard's any more. */
        void released(FutureName name);

        /** A small value of another shard's is kept at least until the next checkpoint. */
        void kept(Cell cell);

        /** A future of this shard's was resolved, or has escaped after it was. */
        void available(Cell cell);
    }

    /**
     * Makes an empty table.
     *
     * @param isHome says whether a caller's id belongs to this shard
     * @param suspension suspends the running object until a cell has a value
     */
    public FutureTable(
            Values values,
            SharedParts sharedParts,
            LongPredicate isHome,
            Listener listener,
            Consumer<Cell> suspension) {
        this.values = values;
        this.sharedParts = sharedParts;
        observedValues = new ObservedValues(sharedParts.hashes());
        this.isHome = isHome;
        this.listener = listener;
        this.suspension = suspension;
    }

    /** Returns the future of a request that an object of this shard is sending. */
    public Cell call(FutureName name, String callee, String method) {
        Cell cell = mention(name, callee, method);
        observedValues.made(name);
        cell.unanswered++;
        cell.foundAfterReplay = true;
        releaseIfDone(name, cell);
        return cell;
    }

    /** Returns the future of a request that will never be served. No reply will look for it, so the table need not keep it. */
    public Cell callInVain(FutureName name, String callee, String method) {
        Cell cell = inVain(name);
        learnOrigin(cell, callee, method);
        return cell;
    }

    /** Takes the reply to a request, which a replay may not have sent again yet. */
    public void reply(FutureName name, int[] words, Cell[] nested) {
        Cell cell = named(name);
        cell.unanswered--;
        if (Values.isNamedFuture(words[0])) {
            resolve(cell, null, Cell.NONE, nested[0]);
        } else {
            resolve(cell, words, nested, null);
        }
        releaseIfDone(name, cell);
    }

    /** Notes that a future is being put in a message. A replay does so at the same point, however early it is filled. */
    public void escape(Cell cell) {
        cell.hurry();
        if (cell.escaped) {
            return;
        }
        cell.escaped = true;
        if (isHome.test(cell.caller()) && cell.isResolved()) {
            cell.passedFilled = true;
            cell.foundAfterReplay = true;
            Cell earlier = cells.putIfAbsent(cell.name(), cell);
            if (earlier != null) {
                earlier.escaped = true;
                resolve(earlier, cell.words, cell.nested, cell.forward);
            }
            observedValues.compare(cell);
            listener.available(cell);
        }
    }

    /** Returns the cell for a future that is known only by name and origin. */
    public Cell mention(FutureName name, String callee, String method) {
        Cell cell = named(name);
        cell.callee = callee;
        cell.method = method;
        return cell;
    }

    /** Returns the cell of that name, adding an unresolved one if there is none. */
    public Cell named(FutureName name) {
        Cell cell = cells.get(name);
        if (cell == null) {
            cell = new Cell(this, name);
            cells.put(name, cell);
            if (!isHome.test(name.caller())) {
                listener.wanted(name);
            }
        }
        return cell;
    }

    /** Reads what a {@link CellWriter} wrote, learning any values from it, and returns the cells by index. */
    public Cell[] absorb(WordCursor in) {
        return absorb(in, ValueBatch.NO_LARGE_VALUE);
    }

    Cell[] absorb(WordCursor in, int[] largeValue) {
        return absorb(in, () -> largeValue);
    }

    private Cell[] absorb(WordCursor in, Supplier<int[]> attached) {
        Cell[] read = new Cell[in.getInt()];
        int[] kinds = new int[read.length];
        for (int i = 0; i < read.length; i++) {
            FutureName name = FutureName.read(in);
            kinds[i] = in.getInt();
            read[i] = switch (kinds[i]) {
                case CellWriter.UNRESOLVED -> named(name);
                case CellWriter.AT_HOME, CellWriter.ATTACHED -> large(name);
                case CellWriter.IN_VAIN -> inVain(name);
                default -> toResolve(name);
            };
            read[i].escaped = true;
        }
        for (int i = 0; i < read.length; i++) {
            if (kinds[i] == CellWriter.VALUE || kinds[i] == CellWriter.ATTACHED) {
                int[] words = kinds[i] == CellWriter.VALUE ? in.getWords() : attached.get();
                Cell[] nested = new Cell[in.getInt()];
                for (int n = 0; n < nested.length; n++) {
                    nested[n] = read[in.getInt()];
                }
                resolve(read[i], words, nested, null);
            } else {
                learnOrigin(read[i], in.getString(), in.getString());
                if (kinds[i] == CellWriter.FORWARD) {
                    resolve(read[i], null, Cell.NONE, read[in.getInt()]);
                }
            }
        }
        return read;
    }

    public BorrowedParts borrowed() {
        return borrowed;
    }

    public ObservedValues sightings() {
        return observedValues;
    }

    /** Takes what another shard saw of one of this shard's futures, before this copy started. */
    public void hear(ObservedValues.Sighting sighting) {
        observedValues.hear(sighting);
        observedValues.compare(resolved(sighting.name()));
    }

    /**
     * Hears of a commit at which all replays had caught up. Before that, a child that is yet to be born looks like one that has
     * gone. What others have seen is kept for as long as that future may yet get a value.
     */
    public void expireSightings(Predicate<FutureName> isYetToBeMade) {
        observedValues.expire(name -> {
            Cell cell = cells.get(name);
            return cell == null ? isYetToBeMade.test(name) : cell.end().words == null;
        });
    }

    /** Says whether this shard has compared all the values that others have seen, and that its replay will get to. */
    public boolean hasComparedSightings(Predicate<FutureName> isYetToBeMade) {
        return observedValues.areCompared(
                name -> {
                    Cell cell = cells.get(name);
                    if (cell == null) {
                        return isYetToBeMade.test(name);
                    }
                    Cell end = cell.end();
                    return !end.isResolved()
                            && (isHomeOf(end)
                                    ? end.unanswered > 0 || isYetToBeMade.test(end.name())
                                    : isWanted(end.name()));
                },
                this::resolved);
    }

    public @Nullable Cell withoutValue(FutureName name) {
        Cell cell = cells.get(name);
        return cell == null || cell.hasValue() ? null : cell;
    }

    public boolean isWanted(FutureName name) {
        Cell cell = cells.get(name);
        return cell != null && !isHomeOf(cell) && !cell.isResolved() && !cell.dormant;
    }

    /** Lists the futures of other shards that this one has seen unresolved and still lacks. */
    public List<FutureName> wanted() {
        return cells.keySet().stream().filter(this::isWanted).toList();
    }

    /** Lists those of them that may yet be filled. */
    public List<FutureName> lacked() {
        return cells.values().stream()
                .filter(cell -> !cell.inVain)
                .map(Cell::name)
                .filter(this::isWanted)
                .toList();
    }

    /** Lists some of its own futures that others may know of, and that are unresolved. */
    public List<FutureName> unfilled(int most) {
        return cells.values().stream()
                .filter(cell -> cell.escaped && isHomeOf(cell) && !cell.isResolved())
                .limit(most)
                .map(Cell::name)
                .toList();
    }

    /**
     * Writes the table together with {@code held}, the cells that the rest of the image has named.
     *
     * @param deferred takes the large values that may wait for the epoch's pins; null if there will be none
     * @return the large values and links that this shard may still read or pass on, and that their homes must therefore keep
     */
    public Set<FutureName> save(ImageWriter out, CellWriter held, @Nullable DeferredValues deferred) {
        observedValues.compareAll(this::resolved);
        var flags = new WordBuffer();
        // Only those that its objects and queues lead to. Homes that kept links for each other's sake would be slow to
        // forget.
        List<Cell> links = held.nameableLinks();
        links.stream().filter(link -> !isHomeOf(link)).forEach(link -> saveEntry(link, held, flags));
        List<Cell> fresh = new ArrayList<>();
        List<Cell> forOthers = new ArrayList<>();
        cells.forEach((name, cell) -> {
            if (cell.isPrivate()) {
                return;
            }
            if (deferred != null && mayDefer(cell)) {
                fresh.add(cell);
            } else if (isKeptForOthers(cell)) {
                forOthers.add(cell);
            } else if (isHome.test(name.caller())) {
                saveEntry(cell, held, flags);
            } else if (isWanted(name)) {
                held.add(cell);
            }
        });
        borrowed.holdBlanks(held);
        held.addAllReferents();
        // Its own that only those lead to are not pinned, or each commit would forget just the head of a dead chain.
        Set<FutureName> inUse = new LinkedHashSet<>(held.largeInUse());
        forOthers.forEach(cell -> saveEntry(cell, held, flags));
        held.addAllReferents();
        for (Cell cell : fresh) {
            if (deferred == null || held.largeInUse().contains(cell.name())) {
                saveEntry(cell, held, flags);
            } else {
                deferred.add(cell);
            }
        }
        if (deferred != null) {
            cells.values().forEach(cell -> cell.checkpointed = cell.words != null);
            spared.clear();
        }
        var contents = new WordBuffer();
        held.writeTo(contents);
        out.writeInts(contents.array(), 0, contents.size());
        // Each is an array by itself, so that its chunks stay the same whatever comes before it.
        held.attached().forEach(words -> out.writeInts(words, 0, words.length));
        out.writeInts(flags.array(), 0, flags.size());
        observedValues.write(out);
        links.forEach(link -> inUse.add(link.name()));
        indirect = new LinkedHashSet<>(held.largeInUse());
        indirect.removeIf(name -> isHome.test(name.caller()) || inUse.contains(name));
        inUse.addAll(indirect);
        releaseAllBut(inUse);
        return inUse;
    }

    /** Says whether the last {@link #save} returned a name only for the sake of futures that are kept for others. */
    public boolean isIndirect(FutureName name) {
        return indirect.contains(name);
    }

    /** Reads what {@link #save} wrote, once the rest of the image has got its cells from {@link #named}. */
    public void restore(ImageReader in) {
        Cell[] read = absorb(new WordCursor(in.readInts()), in::readInts);
        for (Cell cell : read) {
            cell.escaped = !isHomeOf(cell);
            if (cell.large && isWanted(cell.name())) {
                cell.dormant = true;
                cell.unpinned = true;
                listener.noLongerWanted(cell.name());
            } else if (cell.mayBeNamed() && !isHomeOf(cell)) {
                // Its home has kept it only if the flags below say so.
                cells.remove(cell.name());
            }
        }
        for (var flags = new WordCursor(in.readInts()); flags.hasMore(); ) {
            Cell cell = read[flags.getInt()];
            int unanswered = flags.getInt();
            // A task may be restored as not begun, though the entry is that of a second cell, which a message had
            // brought.
            if (cell.producer == null) {
                cell.unanswered = unanswered;
            }
            cell.foundAfterReplay = true;
            cell.escaped = flags.getInt() != 0;
            cells.put(cell.name(), cell);
        }
        cells.values().removeIf(FutureTable::isDone);
        observedValues.read(in);
    }

    /** Returns this shard's own future of that name, if it is resolved and still kept. */
    @Nullable
    Cell resolved(FutureName name) {
        Cell cell = cells.get(name);
        return cell != null && cell.isResolved() ? cell : null;
    }

    /** Restores one of this shard's own futures that nothing here refers to. */
    void keepForOthers(FutureName name, int[] words) {
        Cell cell = named(name);
        cell.escaped = true;
        resolve(cell, words, Cell.NONE, null);
    }

    boolean has(FutureName name) {
        return cells.containsKey(name);
    }

    /** Lists the futures that are kept only in case another shard asks. */
    List<FutureName> keptForOthers() {
        List<FutureName> names = new ArrayList<>();
        cells.forEach((name, cell) -> {
            if (isKeptForOthers(cell)) {
                names.add(name);
            }
        });
        return names;
    }

    /** Forgets some futures, except those that are pinned, and the links and large values that a reader of those may ask for next. */
    void forget(List<FutureName> names, Set<FutureName> pinned) {
        Set<Cell> behindPinned = Collections.newSetFromMap(new IdentityHashMap<>());
        Set<FutureName> kept = new HashSet<>(pinned);
        Deque<Cell> unvisited = new ArrayDeque<>();
        Stream.concat(pinned.stream(), spared.stream())
                .map(cells::get)
                .filter(Objects::nonNull)
                .forEach(unvisited::add);
        while (!unvisited.isEmpty()) {
            Cell end = unvisited.remove().end();
            if (end.large && kept.add(end.name())) {
                // Two cells may have one name, and a reader is sent the table's.
                unvisited.add(cells.getOrDefault(end.name(), end));
            }
            if (end.nested.length > 0 && behindPinned.add(end)) {
                Collections.addAll(unvisited, end.nested);
            }
        }
        for (FutureName name : names) {
            Cell cell = kept.contains(name) ? null : cells.get(name);
            if (cell != null && cell.unanswered == 0 && !(cell.isLink() && behindPinned.contains(cell))) {
                cells.remove(name);
            }
        }
    }

    /** Names all the futures that those {@code names} lead to which are still kept. */
    Set<FutureName> behind(List<FutureName> names) {
        Set<Cell> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        Set<FutureName> behind = new HashSet<>();
        Deque<Cell> unvisited = new ArrayDeque<>();
        names.stream().map(cells::get).filter(Objects::nonNull).forEach(unvisited::add);
        while (!unvisited.isEmpty()) {
            Cell cell = unvisited.remove();
            if (visited.add(cell)) {
                behind.add(cell.name());
                Collections.addAll(unvisited, cell.nested);
                unvisited.add(cell.end());
            }
        }
        return behind;
    }

    /**
     * Says whether the home of a link will keep it for whoever is sent its name now. Another shard's stays in the table only
     * for as long as this one has pinned it in every epoch since it lacked the value.
     */
    @SuppressWarnings("ReferenceEquality") // Two cells may have one name.
    boolean isKeptAtHome(Cell link) {
        return cells.get(link.name()) == link && (!isHomeOf(link) || (link.escaped && link.foundAfterReplay));
    }

    /** Says whether a pin may be withdrawn, and notes that it is. It may not if the future has proved to be a link, and so may have been named. */
    boolean unpin(FutureName name) {
        Cell cell = cells.get(name);
        if (cell != null && !cell.isLink()) {
            cell.unpinned = true;
        }
        return cell == null || cell.unpinned;
    }

    /** Keeps a link that a message has named past the next commit, after which pins take over. */
    void spare(Cell link) {
        if (isHomeOf(link)) {
            spared.add(link.name());
        }
    }

    boolean isHomeOf(Cell cell) {
        return isHome.test(cell.caller());
    }

    /** Has a future's value brought here, if that is not in hand already. */
    void fetch(Cell cell) {
        if (cell.dormant) {
            cell.dormant = false;
            listener.wanted(cell.name());
        }
    }

    public Values values() {
        return values;
    }

    SharedParts sharedParts() {
        return sharedParts;
    }

    void suspendFor(Cell cell) {
        suspension.accept(cell);
    }

    /**
     * Later images can build on one that holds a value, so one that may last is not deferred: it has outlived a checkpoint, or
     * it left by name alone, and its readers have yet to fetch it.
     */
    private boolean mayDefer(Cell cell) {
        return cell.large
                && !cell.checkpointed
                && !cell.passedFilled
                && isHomeOf(cell)
                && cell.words != null
                && cell.nested.length == 0
                && cell.escaped
                && cell.unanswered == 0;
    }

    private boolean isKeptForOthers(Cell cell) {
        return isHomeOf(cell) && cell.isResolved() && cell.unanswered == 0;
    }

    /** A home that replays may pass on a reply before it has made the call again, and then doesn't know what was called. */
    private static void learnOrigin(Cell cell, String callee, String method) {
        if (!method.isEmpty()) {
            cell.callee = callee;
            cell.method = method;
        }
    }

    private static void saveEntry(Cell cell, CellWriter held, WordBuffer flags) {
        flags.putInt(held.include(cell)).putInt(cell.unanswered).putInt(cell.escaped ? 1 : 0);
    }

    /** Returns the one cell for a future that has come by name, without asking for its value. */
    private Cell large(FutureName name) {
        Cell cell = cells.get(name);
        if (cell == null) {
            cell = new Cell(this, name);
            cell.dormant = !isHomeOf(cell);
            cells.put(name, cell);
        }
        cell.large |= !cell.isResolved();
        return cell;
    }

    /** Returns a cell for a future that will never be filled. It adds none to the table, and takes none out. */
    private Cell inVain(FutureName name) {
        Cell known = cells.get(name);
        Cell cell = known == null ? new Cell(this, name) : known;
        cell.inVain = true;
        return cell;
    }

    private void releaseAllBut(Set<FutureName> inUse) {
        List<Cell> unused = cells.values().stream()
                .filter(cell -> (cell.large || cell.isLink()) && !isHomeOf(cell))
                .filter(cell -> !inUse.contains(cell.name()))
                .toList();
        for (Cell cell : unused) {
            cells.remove(cell.name());
            if (cell.large) {
                listener.released(cell.name());
            }
        }
    }

    /** Returns a cell for a future that has come resolved, which need not be findable by name. */
    private Cell toResolve(FutureName name) {
        Cell cell = cells.get(name);
        if (cell == null) {
            cell = recent.find(name);
        }
        return cell == null ? new Cell(this, name) : cell;
    }

    @SuppressWarnings("ReferenceEquality") // Two cells may have one name.
    private void resolve(Cell cell, int @Nullable [] words, Cell[] nested, @Nullable Cell forward) {
        if (cell.isResolved()) {
            int[] known = words == null ? null : cell.end().words;
            if (known != null && !Arrays.equals(known, words)) {
                throw cell.divergence();
            }
            return;
        }
        cell.forward = forward == null ? null : forward.end();
        cell.dormant = false;
        cell.large = false;
        if (words != null) {
            cell.fill(words, nested);
        }
        cell.wakeWaiters();
        if (isHome.test(cell.caller())) {
            observedValues.compare(cell);
            listener.available(cell);
            return;
        }
        if (words != null) {
            observedValues.see(cell.name(), words);
        }
        recent.offer(cell);
        if (cells.get(cell.name()) == cell) {
            if (cell.isLink() && !cell.unpinned) {
                listener.kept(cell);
            } else if (!cell.large) {
                cells.remove(cell.name());
            }
            listener.noLongerWanted(cell.name());
        }
    }

    private void releaseIfDone(FutureName name, Cell cell) {
        if (isDone(cell)) {
            cells.remove(name);
        }
    }

    private static boolean isDone(Cell cell) {
        return cell.isResolved() && cell.unanswered == 0 && !cell.escaped;
    }
}
