package idem.testkit.junit;

import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.junit.platform.commons.support.AnnotationSupport;

/** Hands a {@link SimulatedTest} its simulator. */
final class SimulatorExtension implements ParameterResolver {
    static final String SEED_PROPERTY = "idem.seed";

    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        return parameter.getParameter().getType() == Simulator.class;
    }

    @Override
    public Simulator resolveParameter(ParameterContext parameter, ExtensionContext context) {
        SimulatedTest test = AnnotationSupport.findAnnotation(context.getRequiredTestMethod(), SimulatedTest.class)
                .orElseThrow();
        return context.getConfigurationParameter(SEED_PROPERTY, Long::valueOf)
                .map(seed -> new Simulator(seed, 1))
                .orElseGet(() -> new Simulator(test.firstSeed(), test.schedules()));
    }
}
