package idem.client;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * How a run ended that succeeded.
 *
 * @param receipt the hash of all that its objects did, which the reference gives too
 * @param files each result's absolute path by its name, in the order saved; empty unless the wait was given a folder
 * @param warnings says so if requests or tasks threw into their futures
 */
public record Outcome(String receipt, Map<String, Path> files, List<String> warnings) {}
