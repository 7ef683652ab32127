package idem.testkit.junit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test method that takes a {@link Simulator}.
 *
 * {@snippet :
 * @SimulatedTest
 * void greets(Simulator simulator) {
 *     Answer answer = simulator.run(Hello.class, MemoryInput.EMPTY);
 *     assertTrue(answer.text("hello.txt").startsWith("Hello"));
 * }
 * }
 *
 * The system property {@code idem.seed} replaces the schedules with the one that has that seed.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Test
@ExtendWith(SimulatorExtension.class)
public @interface SimulatedTest {
    /** {@return how many schedules of faults each program is run under} */
    int schedules() default 50;

    /** {@return the seed of the first schedule; the others count up from it} */
    long firstSeed() default 1;
}
