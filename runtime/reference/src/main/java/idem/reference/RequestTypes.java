package idem.reference;

import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** Numbers the requests of each interface, as {@code docs/receipt.md} says. */
final class RequestTypes {
    private static final Set<String> OBJECT_METHODS = Arrays.stream(Object.class.getMethods())
            .map(RequestTypes::signature)
            .collect(Collectors.toSet());

    private final Map<Class<?>, Map<Method, RequestType>> byInterface = new ConcurrentHashMap<>();

    Map<Method, RequestType> of(Class<?> type) {
        return byInterface.computeIfAbsent(type, RequestTypes::number);
    }

    Map<String, Long> servedByName() {
        Map<String, Long> counts = new HashMap<>();
        byInterface.forEach((type, requests) -> requests.forEach((method, request) -> {
            if (request.served().sum() > 0) {
                counts.merge(
                        type.getSimpleName() + "." + method.getName(),
                        request.served().sum(),
                        Long::sum);
            }
        }));
        return counts;
    }

    private static Map<Method, RequestType> number(Class<?> type) {
        List<Method> methods = Arrays.stream(type.getMethods())
                .filter(method ->
                        Modifier.isAbstract(method.getModifiers()) && !OBJECT_METHODS.contains(signature(method)))
                .toList();
        // A method that is inherited from two interfaces is one request.
        List<String> order = methods.stream()
                .map(RequestTypes::signature)
                .distinct()
                .sorted()
                .toList();
        Map<Method, RequestType> requests = new HashMap<>();
        for (Method method : methods) {
            method.setAccessible(true);
            requests.put(
                    method,
                    new RequestType(
                            method,
                            List.of(method.getParameterTypes()),
                            order.indexOf(signature(method)),
                            new LongAdder()));
        }
        return requests;
    }

    private static String signature(Method method) {
        return method.getName()
                + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                        .toMethodDescriptorString();
    }
}
