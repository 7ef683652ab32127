package idem.api;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * References to active objects, in a fixed order, which are all called alike.
 *
 * <pre>{@code
 * double total = contracts.call(contract -> contract.loss(year)).reduce(0.0, Double::sum);
 * }</pre>
 *
 * An object that holds a group is a sender to each member, just as if it held a list of them. Like a reference, a group
 * can't travel in a request.
 */
public final class Group<T> implements Iterable<T> {
    private final List<T> members;

    private Group(Collection<? extends T> members) {
        this.members = List.copyOf(members);
    }

    /** {@return a group of wired objects or of children, in the collection's order} */
    public static <T> Group<T> of(Collection<? extends T> references) {
        return new Group<>(references);
    }

    /**
     * Creates {@code count} objects, as {@link Wiring#create} does, and names them {@code name-0}, {@code name-1} and so on.
     *
     * @param object makes the object with an index
     */
    public static <T> Group<T> create(
            Wiring wiring, String name, Class<T> type, int count, IntFunction<? extends T> object) {
        if (count < 0) {
            throw new IllegalArgumentException("the group " + name + " can't have " + count + " members");
        }
        List<T> members = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            members.add(wiring.create(name + "-" + index, type, object.apply(index)));
        }
        return new Group<>(members);
    }

    /** Sends each member a request, in order, and waits for no reply. So the members all work at once. */
    public <R> Replies<R> call(Function<? super T, Future<R>> request) {
        List<Future<R>> futures = new ArrayList<>(members.size());
        for (T member : members) {
            futures.add(request.apply(member));
        }
        return new Replies<>(futures);
    }

    /** Sends each member a one-way request, in order. */
    public void send(Consumer<? super T> request) {
        for (T member : members) {
            request.accept(member);
        }
    }

    /** {@return the member with an index, from 0} */
    public T get(int index) {
        return members.get(index);
    }

    /** {@return the number of members} */
    public int size() {
        return members.size();
    }

    @Override
    public Iterator<T> iterator() {
        return members.iterator();
    }
}
