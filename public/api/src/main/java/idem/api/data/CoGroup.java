package idem.api.data;

import java.util.List;

/** A key with its rows in each of two datasets, from {@link Dataset#coGroup}. One of the lists may be empty. */
public record CoGroup<K, L, R>(K key, List<L> left, List<R> right) {}
