package idem.bugs;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour, and fails because of a bug that is still open. It runs like any other.
 * If it fails with the bug's symptom, it is reported as aborted. If it fails in any other way, it has failed. If it
 * passes, it fails too, so that whoever fixed the bug removes the mark. Where a try may pass by luck, the test makes several.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(OpenBugExtension.class)
public @interface OpenBug {
    /** The bug's name among the known issues. */
    String name();

    /** Words in the message of the assertion that the bug fails, which tell it from a setup that went wrong. */
    String symptom();
}
