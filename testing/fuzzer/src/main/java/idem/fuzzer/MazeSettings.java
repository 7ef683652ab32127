package idem.fuzzer;

import idem.fuzzer.maze.Maze;
import idem.testkit.simulation.Subject;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.util.Map;

/**
 * What picks out one maze.
 *
 * @param off a bit for each feature that it must not use
 * @param rounds how long it runs, or 0 to let the seed choose
 */
record MazeSettings(long seed, long off, int rounds) {
    CheckedProgram check() {
        String settings = "key,value\nseed," + seed + "\noff," + off + "\nrounds," + rounds + "\n";
        return Verifier.check(ProgramSource.ofClass(Maze.class), MemoryInput.ofText(Map.of("settings.csv", settings)));
    }

    /** Runs the reference. */
    Subject subject() {
        return new Subject(this::check);
    }

    MazeSettings without(int feature) {
        return new MazeSettings(seed, off | (1L << feature), rounds);
    }

    /** Returns the command that runs one schedule of this maze again. */
    String replay(Mode mode, long schedule) {
        return "scripts/fuzz-programs " + mode + " --seed " + seed + " --programs 1 --off " + off + " --rounds "
                + rounds + " --schedule " + schedule + " --schedules 1";
    }
}
