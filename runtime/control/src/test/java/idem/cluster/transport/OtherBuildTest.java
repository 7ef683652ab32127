package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.recovery.Recovery;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class OtherBuildTest {
    @Test
    void aRecoveryDoesNotTakeANodeOfAnotherProtocolForLost() throws Exception {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(1));
        Hello ours = Hello.of(config, Lane.BULK, new Peer(null, 1));
        Hello theirs = new Hello(
                ours.cluster(),
                ours.jdk(),
                "9.0.1",
                Protocol.VERSION + 1,
                Lane.BULK,
                ours.peer(),
                ours.generation(),
                false);
        byte[] objection =
                bytesOf(Frame.ofHandshake(Frame.Kind.TURNED_AWAY, Objects.requireNonNull(theirs.objectionTo(ours))));
        try (var node = new ServerSocket(config.founders().getFirst().port(), 8, InetAddress.getLoopbackAddress())) {
            Thread.ofPlatform().daemon().start(() -> {
                while (!node.isClosed()) {
                    try (Socket caller = node.accept()) {
                        caller.getOutputStream().write(objection);
                        caller.getInputStream().transferTo(OutputStream.nullOutputStream());
                    } catch (IOException hungUp) {
                        // The next caller is told the same.
                    }
                }
            });

            assertThatThrownBy(() -> Recovery.inspect(config, List.of()).close())
                    .isInstanceOf(TurnedAwayException.class)
                    .hasMessageContaining("it runs Idem");
        }
    }

    private static byte[] bytesOf(Frame frame) {
        ByteBuf out = Unpooled.buffer();
        frame.writeHeader(out, 0);
        return Arrays.copyOf(out.writeBytes(frame.body()).array(), out.readableBytes());
    }
}
