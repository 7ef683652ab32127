package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.net.ProtocolException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameReaderTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    @Test
    void aBodyThatIsOnlyAnnouncedTakesLittleMemory() throws ProtocolException {
        ByteBuf in = bytesOf(new byte[1000]).setInt(0, 64 << 20);

        long before = THREADS.getCurrentThreadAllocatedBytes();
        assertThat(new FrameReader().next(in, Integer.MAX_VALUE)).isNull();
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(8 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 262_144, 262_145, 1_000_003, 5 << 20})
    void aBodyArrivesWholeHoweverItIsCut(int length) throws ProtocolException {
        Random random = new Random(length);
        byte[] body = new byte[length];
        random.nextBytes(body);
        ByteBuf stream = bytesOf(body);

        FrameReader reader = new FrameReader();
        Frame frame = null;
        while (stream.isReadable()) {
            ByteBuf piece = stream.readSlice(Math.min(stream.readableBytes(), 1 << random.nextInt(20)));
            frame = reader.next(piece, Integer.MAX_VALUE);
            assertThat(piece.isReadable()).isFalse();
        }
        assertThat(frame).extracting(Frame::body).isEqualTo(body);
    }

    @Test
    void aRoutedMessageOverTheLimitIsSkippedAndLeavesWordOfThat() throws ProtocolException {
        var label = new Label(7, 1, 2);
        var envelope = new Envelope(1, 5, 0, 0, new long[] {1, 2});
        ByteBuf stream = Unpooled.buffer();
        new Frame(Frame.Kind.MESSAGE, Service.HOST, label, new byte[3 << 20])
                .in(envelope)
                .writeHeader(stream, 0);
        stream.writeZero(3 << 20).writeBytes(bytesOf(new byte[] {42}));

        FrameReader reader = new FrameReader();
        Frame word = reader.next(stream, 2 << 20);

        assertThat(word).extracting(Frame::kind, Frame::label).containsExactly(Frame.Kind.OVERSIZED, label);
        assertThat(word).extracting(Frame::text).asString().contains("3 MiB", "2 MiB");
        assertThat(reader.next(stream, 2 << 20)).extracting(Frame::body).isEqualTo(new byte[] {42});
    }

    private static ByteBuf bytesOf(byte[] body) {
        ByteBuf out = Unpooled.buffer();
        new Frame(Frame.Kind.MESSAGE, Service.HOST, Label.NONE, body).writeHeader(out, 0);
        return out.writeBytes(body);
    }
}
