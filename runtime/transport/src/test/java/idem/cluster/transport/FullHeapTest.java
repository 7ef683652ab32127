package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import idem.cluster.overlay.Grid;
import idem.cluster.overlay.Handlers;
import idem.cluster.overlay.Router;
import idem.cluster.time.Loop;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A greedy run can fail any allocation. Where that was for a task, the next occasion must queue the task again. */
class FullHeapTest {
    private static final long HEAP_BYTES = 1 << 28;
    private static final Address SELF = new Address("127.0.0.1", 1);
    private static final Frame SIGNAL = Frame.ofSignal(Frame.Kind.RECEIPT);

    private int queuedTasks;
    private TcpLinks links;
    private boolean full = true;

    @BeforeEach
    void open() throws IOException {
        links = new TcpLinks(ClusterConfig.onLoopback(List.of(SELF)), SELF, 1, HEAP_BYTES);
    }

    @AfterEach
    void close() {
        links.close();
    }

    @Test
    void aConnectionGoesOnWriting() {
        Connection connection = connection();

        failOnceAndRepeat(() -> connection.send(SIGNAL));
    }

    @Test
    void soDoesOneWhoseFramesLinger() {
        links.neighboursAre(IntStream.range(2, 20)
                .mapToObj(port -> new Address("127.0.0.1", port))
                .collect(Collectors.toSet()));
        Connection connection = connection();

        failOnceAndRepeat(() -> connection.send(SIGNAL.lingering(Linger.LONGEST)));
    }

    /** A socket says only once that it has closed, and its route would be left with a connection that never writes. */
    @Test
    void oneThatBreaksIsGivenUpAllTheSame() {
        Connection connection = connection();
        var cause = new IOException() {
            @Override
            public String getMessage() {
                if (full) {
                    full = false;
                    throw new OutOfMemoryError();
                }
                return "the connection was closed";
            }
        };

        var _ = catchThrowable(() -> connection.fail(cause));

        assertThat(full).isFalse();
        assertThat(connection.send(SIGNAL)).isFalse();
    }

    @Test
    void aRouterGoesOnTicking() {
        Loop loop = divert(Loop.class, links.loop(), Set.of("after"), this::queue);
        var router = new Router(SELF, divert(Links.class, links, Set.of("loop"), () -> loop), new Handlers());

        failOnceAndRepeat(() -> router.follow(Grid.UNKNOWN));
    }

    private void failOnceAndRepeat(Runnable occasion) {
        assertThatThrownBy(occasion::run).isInstanceOf(OutOfMemoryError.class);
        full = false;

        occasion.run();

        assertThat(queuedTasks).isOne();
    }

    private Connection connection() {
        EventLoop loop = divert(EventLoop.class, null, Set.of("execute", "schedule"), this::queue);
        return new Connection(links, loop, null, new SendQueue(new AtomicLong(), HEAP_BYTES));
    }

    private Object queue() {
        if (full) {
            throw new OutOfMemoryError();
        }
        queuedTasks++;
        return null;
    }

    private static <T> T divert(Class<T> type, T real, Set<String> methods, Supplier<Object> instead) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) ->
                        methods.contains(method.getName()) ? instead.get() : method.invoke(real, arguments)));
    }
}
