package idem.engine.calls;

import idem.api.Future;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * The shape of a request that can travel in a <em>run</em>: it is one-way, and its parameters are one primitive or more,
 * and at most one future. The requests of a run share their method and their future, and so are only their primitives.
 *
 * @param stride how many words the primitives take
 * @param future which parameter is the future, or -1
 */
record Flat(int stride, int future) {
    static @Nullable Flat of(Method request) {
        Class<?>[] parameters = request.getParameterTypes();
        int stride = 0;
        int future = -1;
        for (int i = 0; i < parameters.length; i++) {
            if (parameters[i].isPrimitive()) {
                stride += Type.getType(parameters[i]).getSize();
            } else if (parameters[i] == Future.class && future < 0) {
                future = i;
            } else {
                return null;
            }
        }
        return stride > 0 && request.getReturnType() == void.class ? new Flat(stride, future) : null;
    }
}
