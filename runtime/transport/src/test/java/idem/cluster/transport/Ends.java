package idem.cluster.transport;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The transports of one test, on real loopback sockets. Each node echoes requests and queues what it hears. */
final class Ends implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(30);

    record Heard(Peer from, Label label, byte[] body) {}

    record End(
            Transport transport,
            Address address,
            BlockingQueue<Heard> heard,
            BlockingQueue<Address> resets,
            BlockingQueue<Address> refusals) {
        void send(End to, int number, byte[] body) {
            transport.send(to.address, Service.HOST, new Label(7, number, 0), body);
        }

        Heard next() throws InterruptedException {
            return await(heard);
        }
    }

    private final List<Transport> transports = new ArrayList<>();

    static <T> T await(BlockingQueue<T> queue) throws InterruptedException {
        return Objects.requireNonNull(queue.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS), "nothing came");
    }

    static byte[] echo(Transport from, Address to, byte[] body) throws Exception {
        return from.request(to, Service.CLIENT, body, PATIENCE).get();
    }

    End node(ClusterConfig config, Address address, boolean allowFaults) throws IOException {
        return adopt(Transport.listen(config, address, 1, allowFaults), address);
    }

    End adopt(Transport transport, Address address) {
        transports.add(transport);
        End end = new End(
                transport,
                address,
                new LinkedBlockingQueue<>(),
                new LinkedBlockingQueue<>(),
                new LinkedBlockingQueue<>());
        transport.onMessage(Service.HOST, (from, label, body) -> end.heard.add(new Heard(from, label, body)));
        transport.onRequest(Service.CLIENT, (_, body) -> CompletableFuture.completedFuture(body));
        transport.addListener(new LinkListener() {
            @Override
            public void reset(Address peer) {
                end.resets.add(peer);
            }

            @Override
            public void refused(Address peer) {
                end.refusals.add(peer);
            }
        });
        return end;
    }

    Transport client(ClusterConfig config) throws IOException {
        transports.add(Transport.client(config));
        return transports.getLast();
    }

    @Override
    public void close() {
        transports.forEach(Transport::close);
    }
}
