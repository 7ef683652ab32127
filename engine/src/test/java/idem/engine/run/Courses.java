package idem.engine.run;

import idem.engine.ports.Member;
import java.util.List;
import java.util.stream.IntStream;

/** Runs on one-core nodes, for tests of where their shards go. */
final class Courses {
    private Courses() {}

    static Course placed(int shards, Loads loads, List<Member> members) {
        Course unplaced = Course.unplaced(shards);
        return moved(unplaced, Placement.place(unplaced.allShards(), unplaced, loads, members));
    }

    static Course moved(Course course, List<RunCommand.Move> moves) {
        return course.reassign(new RunCommand.Reassign(course.epoch(), RunCommand.Cause.PLACEMENT, moves, List.of()));
    }

    static List<Member> members(int count) {
        return IntStream.range(0, count)
                .mapToObj(node -> new Member(node, node, 1, node < 5, false))
                .toList();
    }
}
