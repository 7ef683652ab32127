package idem.engine.shard;

import idem.engine.protocol.Direction;
import idem.engine.run.Owner;
import java.util.List;

/** What a node knows of a run: how it stands, and the owner of each shard. */
public record RunView(Direction.Standing standing, List<Owner> owners) {
    public static final RunView UNKNOWN = new RunView(Direction.Standing.UNKNOWN, List.of());
}
