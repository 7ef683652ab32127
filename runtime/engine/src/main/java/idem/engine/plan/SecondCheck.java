package idem.engine.plan;

import idem.engine.wire.Deflation;
import idem.engine.wire.MalformedException;
import idem.engine.wire.RecordCodec;
import idem.verifier.BadProgramException;
import idem.verifier.Verifier;
import idem.verifier.graph.Node;
import idem.verifier.graph.Publishers;
import idem.verifier.program.CheckedClasses;
import idem.verifier.program.Originals;
import idem.verifier.program.WiredPublisher;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusedException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A cluster's own check of a plan, since a client's may have been altered. The code is checked and rewritten again, and
 * the plan must have just the classes that this gives. The wiring is not run here, and what it made is
 * held to the {@link GraphRules} where it is loaded.
 */
public final class SecondCheck {
    private static final RecordCodec<Originals> ORIGINALS = RecordCodec.of(Originals.class);

    private SecondCheck() {}

    /** Says why a plan must not run, if so. It blocks for about as long as the client's check of the code did. */
    public static Optional<String> objectionTo(byte[] encodedPlan, byte[] originals) {
        return objectionTo(() -> encodedPlan, originals);
    }

    /** Does the same, and asks for the plan only once all else is done, so that the wiring may still be making it. */
    public static Optional<String> objectionTo(Supplier<byte[]> encodedPlan, byte[] originals) {
        try {
            CheckedClasses code = Verifier.checkCode(decode(originals));
            Map<String, byte[]> runnable = Submission.runnableClasses(code.suspendable(), code.loader());
            Plan plan = Plan.decode(encodedPlan.get());
            return difference(code.classes(), plan.checked())
                    .or(() -> difference(runnable, plan.runnable()))
                    .map(name -> "its class " + name + " is not what the check makes of the program")
                    .or(() -> sharedResult(plan));
        } catch (RefusedException refused) {
            return Optional.of(describe(refused));
        } catch (BadProgramException | MalformedException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** Puts the first of the refusals in a line. */
    public static String describe(RefusedException refused) {
        Refusal first = refused.refusals().getFirst();
        return first.code().label() + " at " + first.location() + ": " + first.problem();
    }

    public static byte[] encode(Originals originals) {
        return Deflation.deflate(ORIGINALS.encode(originals));
    }

    public static Originals decode(byte[] originals) {
        return ORIGINALS.decode(Deflation.inflate(originals));
    }

    private static Optional<String> difference(Map<String, byte[]> made, Map<String, byte[]> sent) {
        return Stream.concat(made.keySet().stream(), sent.keySet().stream())
                .filter(name -> !Arrays.equals(made.get(name), sent.get(name)))
                .findFirst();
    }

    private static Optional<String> sharedResult(Plan plan) {
        List<Node> holders = plan.patterns().entrySet().stream()
                .map(holder -> new Node(
                        plan.names().get(holder.getKey()),
                        Object.class,
                        new Object(),
                        null,
                        "",
                        new int[0],
                        List.of(new WiredPublisher(holder.getValue()))))
                .toList();
        return Publishers.conflicts(holders).stream().map(Refusal::problem).findFirst();
    }
}
