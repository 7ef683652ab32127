package idem.api.data;

import idem.api.spi.Columns;
import idem.api.spi.Holdings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * What a {@code collect} has made of some elements. Unlike a reducer's total, it may hold their very parts, which {@code addAll} may change
 * no more than {@code add} may.
 *
 * @param shared the numbers of those that were shared.
 */
record Container(Object content, BitSet shared) {
    static Rows rowOf(Object content, BitSet shared) {
        return Keys.hashed(new Object[] {0}, new Object[] {new Container(content, shared)});
    }

    static boolean areIn(Rows rows) {
        return rows.count() > 0 && Columns.values(Columns.slice(rows.values(), 0, 1))[0] instanceof Container;
    }

    /** Adds all the containers to the first. The {@code watch} is then to be checked. */
    static Rows merge(Rows rows, Fn.Binary<Object, Object, Object> addAll, Watch watch) {
        List<Object> contents = new ArrayList<>();
        boolean isAnyShared = false;
        for (Object row : Columns.values(rows.values())) {
            var container = (Container) row;
            contents.add(container.content);
            watch.addShared(container.sharedParts());
            isAnyShared |= !container.shared.isEmpty();
        }
        Object all = contents.getFirst();
        for (int at = 1; at < contents.size(); at++) {
            all = addAll.apply(all, contents.get(at));
        }
        return rowOf(all, isAnyShared ? watch.numbersOfShared(all) : new BitSet());
    }

    List<Object> sharedParts() {
        return shared.isEmpty() ? List.of() : Holdings.numbered(content, shared);
    }
}
