package idem.cluster.consensus;

import idem.cluster.protocol.VoterReport;

/**
 * How far a server had got when it stopped. Unlike a new process, the one that ran it can tell whether the disk has
 * forgotten anything since.
 */
public record HardState(Fence fence, long term, long syncedIndex) {
    boolean areKeptBy(VoterReport disk) {
        return disk.term() >= term && disk.log().index() >= syncedIndex;
    }
}
