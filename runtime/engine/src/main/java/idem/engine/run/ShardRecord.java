package idem.engine.run;

import idem.engine.checkpoint.Layer;
import idem.verifier.stored.Tag;
import java.util.List;

/**
 * The control group's record of one shard.
 *
 * @param checkpoint its latest committed one, oldest layer first; empty means the state that the wiring left
 */
public record ShardRecord(@Tag(1) Owner owner, @Tag(2) List<Layer> checkpoint) {}
