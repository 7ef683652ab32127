package idem.bugs;

import java.lang.reflect.Method;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Judges a test that is marked as an {@link OpenBug}. */
final class OpenBugExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        judge(call.getExecutable().getAnnotation(OpenBug.class), test);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, call, context);
    }

    static void judge(OpenBug bug, Invocation<?> test) throws Throwable {
        try {
            test.proceed();
        } catch (AssertionError failure) {
            if (String.valueOf(failure.getMessage()).contains(bug.symptom())) {
                Assumptions.abort("the open bug " + bug.name() + " showed: " + failure.getMessage());
            }
            throw failure;
        }
        Assertions.fail("the bug " + bug.name()
                + " did not show; if it is fixed, remove this test's @OpenBug and its row in docs/known-issues.md");
    }
}
