package idem.api.data;

/** A key with its rows, from {@link Dataset#groupBy}, or with its total, from {@link Dataset#reduceByKey}. */
public record Keyed<K, V>(K key, V value) {}
