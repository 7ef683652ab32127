package idem.engine.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Lines up the shards of a light run that passes requests along a chain or round a ring, so that neighbours share a node.
 * They only trade places, and every node keeps as many as it had, so this suits a run that is too large to
 * {@link Huddle}. If some of them turn busy, it is left to {@link Placement} to part them.
 */
final class Procession {
    /** Most shards move, so for at least one in this many of those at work, the next must come to be on its node. */
    private static final int WORTHWHILE = 3;

    private final Course course;
    private final Pulse pulse;
    private final int[] nextOf;

    private Procession(Course course, Pulse pulse) {
        this.course = course;
        this.pulse = pulse;
        nextOf = pulse.usages().stream()
                .mapToInt(usage -> usage.stepsPerSecond() > 0 ? usage.mainReceiver() : Report.Usage.NO_RECEIVER)
                .toArray();
    }

    /** Returns the moves, or none if they would gain too little or ask too much of a node. */
    static List<RunCommand.Move> lineUp(Course course, Pulse pulse) {
        return new Procession(course, pulse).moves();
    }

    private List<RunCommand.Move> moves() {
        int[] before =
                course.shards().stream().mapToInt(shard -> shard.owner().node()).toArray();
        int[] after = seat(line(), before);
        List<RunCommand.Move> moves = IntStream.range(0, before.length)
                .filter(shard -> after[shard] != before[shard])
                .mapToObj(shard -> new RunCommand.Move(shard, after[shard]))
                .toList();
        long working = pulse.usages().stream()
                .filter(usage -> usage.stepsPerSecond() > 0)
                .count();
        boolean pays = WORTHWHILE * (crossings(before) - crossings(after)) >= working;
        return pays && hasRoom(after) && isQuickToFetch(moves) ? moves : List.of();
    }

    /** Follows each chain from its head, and then enters each ring anywhere. */
    private Set<Integer> line() {
        Set<Integer> receivers = Arrays.stream(nextOf).boxed().collect(Collectors.toSet());
        List<Integer> starts = new ArrayList<>();
        senders().filter(shard -> !receivers.contains(shard)).forEach(starts::add);
        senders().forEach(starts::add);
        Set<Integer> line = new LinkedHashSet<>();
        for (int start : starts) {
            int shard = start;
            while (shard != Report.Usage.NO_RECEIVER && line.add(shard)) {
                shard = nextOf[shard];
            }
        }
        return line;
    }

    /** Gives the line the places that it has now, but one node's after another's. */
    private static int[] seat(Set<Integer> line, int[] nodeOf) {
        Map<Integer, Integer> placesByNode = new LinkedHashMap<>();
        line.forEach(shard -> placesByNode.merge(nodeOf[shard], 1, Integer::sum));
        Iterator<Integer> places = placesByNode.entrySet().stream()
                .flatMap(node -> Collections.nCopies(node.getValue(), node.getKey()).stream())
                .iterator();
        int[] seated = nodeOf.clone();
        line.forEach(shard -> seated[shard] = places.next());
        return seated;
    }

    private long crossings(int[] nodeOf) {
        return senders().filter(shard -> nodeOf[shard] != nodeOf[nextOf[shard]]).count();
    }

    /** Neighbours may be alike in being large, and were apart until now. */
    private boolean hasRoom(int[] nodeOf) {
        Map<Integer, Long> bytesByNode = new HashMap<>();
        for (int shard = 0; shard < nodeOf.length; shard++) {
            bytesByNode.merge(nodeOf[shard], pulse.usages().get(shard).heapBytes(), Long::sum);
        }
        return bytesByNode.values().stream().allMatch(bytes -> bytes <= pulse.backlogLimitBytes());
    }

    private boolean isQuickToFetch(List<RunCommand.Move> moves) {
        Map<Integer, Long> bytesByNode = new HashMap<>();
        moves.forEach(move ->
                bytesByNode.merge(move.node(), course.shards().get(move.shard()).checkpointBytes(), Long::sum));
        return bytesByNode.values().stream().allMatch(bytes -> bytes <= Placement.MAX_MOVED_BYTES);
    }

    private IntStream senders() {
        return IntStream.range(0, nextOf.length).filter(shard -> nextOf[shard] != Report.Usage.NO_RECEIVER);
    }
}
