package idem.reference;

import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * One method of an active object's interface.
 *
 * @param number its place among the interface's requests
 * @param served how often it has been served, by all objects together
 */
record RequestType(Method method, List<Class<?>> parameters, int number, LongAdder served) {
    boolean hasFuture() {
        return method.getReturnType() != void.class;
    }
}
