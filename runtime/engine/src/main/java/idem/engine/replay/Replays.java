package idem.engine.replay;

import idem.api.spi.Activity;
import idem.engine.frames.ContinuationContext;
import idem.engine.plan.LoadedProgram;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Replays stretches on the calling thread, which needs a program's stack and should run no kernels. */
public final class Replays {
    private static final int POLLS_PER_LOOK = 1024;

    private Replays() {}

    /** Takes an encoded {@link Sample}. The verdict has the cost of each class, by {@code cpuClock}, but not that of the whole. */
    public static Verdict judge(
            byte[] sample, LoadedProgram program, BooleanSupplier isOverdue, LongSupplier cpuClock) {
        int same = 0;
        int unknown = 0;
        List<Verdict.ClassCost> costs = new ArrayList<>();
        for (Sample.OfClass recorded : Sample.decode(sample)) {
            long beganNs = cpuClock.getAsLong();
            for (Stretch stretch : recorded.stretches()) {
                Finding finding = replay(stretch, program, isOverdue);
                switch (finding.kind()) {
                    case SAME -> same++;
                    case UNKNOWN -> unknown++;
                    case DIFFERENT -> {
                        return new Verdict(
                                same, unknown, describe(stretch, program) + ": " + finding.how(), 0, 0, costs);
                    }
                }
            }
            costs.add(new Verdict.ClassCost(recorded.type(), recorded.overheadNs() + cpuClock.getAsLong() - beganNs));
        }
        return new Verdict(same, unknown, "", 0, 0, costs);
    }

    /** What goes wrong with the replay itself is no evidence against the run. After any error that it passes on, the JVM is not to be trusted. */
    public static Finding replay(Stretch stretch, LoadedProgram program, BooleanSupplier isOverdue) {
        ContinuationContext context = ContinuationContext.beginSlice(
                () -> {
                    if (isOverdue.getAsBoolean()) {
                        throw new ReplayEnd(Finding.unknown("it took too long"));
                    }
                    return false;
                },
                POLLS_PER_LOOK);
        try {
            return switch (stretch) {
                case Stretch.OfTask task -> TaskReplay.of(task, program);
                case Stretch.OfObject steps -> new ObjectReplay(steps, program).run();
            };
        } catch (ReplayEnd end) {
            return end.finding;
        } catch (RuntimeException | InternalError e) {
            return Finding.unknown(e.toString());
        } finally {
            context.endSlice();
            Activity.enter(null);
        }
    }

    public static String describe(Stretch stretch, LoadedProgram program) {
        return switch (stretch) {
            case Stretch.OfTask task ->
                "a task of " + (program.isWired(task.object()) ? program.nameOf(task.object()) : "a child") + ", "
                        + LoadedProgram.shortName(task.function());
            case Stretch.OfObject steps ->
                steps.start().name() + ", in its requests "
                        + (steps.start().served() + (steps.start().unfinished().isEmpty() ? 1 : 0)) + " to "
                        + steps.end().served();
        };
    }
}
