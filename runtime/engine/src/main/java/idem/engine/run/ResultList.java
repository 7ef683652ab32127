package idem.engine.run;

import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * A running run's results, in the order saved and by name. It is immutable, and shares most of its memory with the list that it
 * was made from, so that saving a result takes logarithmic time.
 */
public final class ResultList extends AbstractList<SavedResult> {
    private static final ResultList EMPTY = new ResultList(TreePVector.empty(), HashTreePMap.empty());

    private final PVector<SavedResult> results;
    private final PMap<String, Integer> placesByName;

    private ResultList(PVector<SavedResult> results, PMap<String, Integer> placesByName) {
        this.results = results;
        this.placesByName = placesByName;
    }

    /** Takes no time, unless the list has just been read from a snapshot. */
    static ResultList of(List<SavedResult> results) {
        return results instanceof ResultList list ? list : EMPTY.adding(results);
    }

    /** Finds those of some names that are among {@code results}. It takes a pass over them unless they are a running run's. */
    public static List<SavedResult> find(Set<String> names, List<SavedResult> results) {
        return results instanceof ResultList list
                ? names.stream()
                        .flatMap(name -> Stream.ofNullable(list.named(name)))
                        .toList()
                : results.reversed().stream()
                        .filter(result -> names.contains(result.name()))
                        .limit(names.size())
                        .toList();
    }

    @Nullable
    SavedResult named(String name) {
        Integer place = placesByName.get(name);
        return place == null ? null : results.get(place);
    }

    /** See {@link RunState#adding}. */
    ResultList adding(List<SavedResult> more) {
        PVector<SavedResult> next = results;
        PMap<String, Integer> places = placesByName;
        for (SavedResult result : more) {
            Integer place = places.get(result.name());
            if (place == null) {
                places = places.plus(result.name(), next.size());
                next = next.plus(result);
            } else if (next.get(place).isMendedBy(result)) {
                next = next.with(place, result);
            }
        }
        return new ResultList(next, places);
    }

    @Override
    public SavedResult get(int place) {
        return results.get(place);
    }

    @Override
    public Iterator<SavedResult> iterator() {
        return results.iterator();
    }

    @Override
    public int size() {
        return results.size();
    }
}
