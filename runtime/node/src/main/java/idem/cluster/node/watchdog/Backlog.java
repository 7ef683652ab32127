package idem.cluster.node.watchdog;

import idem.cluster.time.ThreadProgress;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Some work that a node had before it at one moment, and must get through.
 *
 * @param worker the thread that does it, or nothing if it waits only for the disk
 * @param isDone may block
 */
public record Backlog(Optional<ThreadProgress> worker, BooleanSupplier isDone) {}
