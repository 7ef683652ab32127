package idem.cluster.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.DomainSocketReadMode;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.ReferenceCountUtil;
import java.net.ConnectException;
import java.util.concurrent.TimeUnit;

/**
 * Lets a server's {@linkplain Address#attachedWorker attached worker} be reached at the server's port, so that no firewall need know of it.
 * The server passes the caller's socket to the worker's process, and has no further part in that connection.
 *
 * <pre>
 * caller: KNOCK, with which neither TLS nor a frame begins
 * worker: OPEN, and then the two greet as usual     or, if there is no worker, the server: SHUT
 * </pre>
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the socket, which the connection hears of.
public final class SharedPort {
    private static final byte KNOCK = (byte) 0xff;
    private static final byte OPEN = 1;
    private static final byte SHUT = 0;

    private SharedPort() {}

    /** Says whether this system can pass sockets between processes. */
    public static boolean isAvailable() {
        return Epoll.isAvailable();
    }

    /** Has a worker take the sockets that its server passes on, and set each up with {@code initializer}. */
    static ChannelFuture bind(Address local, EventLoopGroup loops, ChannelHandler initializer) {
        return new ServerBootstrap()
                .group(loops)
                .channel(EpollServerDomainSocketChannel.class)
                .childOption(EpollChannelOption.DOMAIN_SOCKET_READ_MODE, DomainSocketReadMode.FILE_DESCRIPTORS)
                .childHandler(new Taker(loops, initializer))
                .bind(hatchOf(local));
    }

    /** The name is in no folder, and is free again once the worker has ended. Whoever uses it must still prove who they are. */
    private static DomainSocketAddress hatchOf(Address local) {
        return new DomainSocketAddress("\0idem-" + Long.toHexString(local.node().key()));
    }

    private static ByteBuf one(byte value) {
        return Unpooled.wrappedBuffer(new byte[] {value});
    }

    /** The caller's first handler. The later ones learn that the socket is open only once the worker has it. */
    static final class Knocker extends ChannelInboundHandlerAdapter {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            context.writeAndFlush(one(KNOCK));
            context.executor()
                    .schedule(() -> closeUnlessOpened(context), Connection.HANDSHAKE_TIMEOUT_S, TimeUnit.SECONDS);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            boolean isOpen = ((ByteBuf) message).readByte() == OPEN;
            ReferenceCountUtil.release(message);
            if (isOpen) {
                context.pipeline().remove(this);
                context.fireChannelActive();
            } else {
                context.fireExceptionCaught(new ConnectException("Connection refused: the node's worker is down"));
                context.close();
            }
        }

        private static void closeUnlessOpened(ChannelHandlerContext context) {
            if (!context.isRemoved()) {
                context.close();
            }
        }
    }

    /** The server's first handler. */
    static final class Passer extends ChannelInboundHandlerAdapter {
        private final Address local;

        Passer(Address local) {
            this.local = local;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf first = (ByteBuf) message;
            context.pipeline().remove(this);
            if (first.readableBytes() != 1 || first.getByte(first.readerIndex()) != KNOCK) {
                context.fireChannelRead(message);
                return;
            }
            first.release();
            new Bootstrap()
                    .group(context.channel().eventLoop())
                    .channel(EpollDomainSocketChannel.class)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(hatchOf(local))
                    .addListener((ChannelFuture hatch) -> {
                        if (hatch.isSuccess()) {
                            // Or this process would go on hearing of the socket after closing its own descriptor.
                            context.deregister().addListener(_ -> pass(context, hatch.channel()));
                        } else {
                            context.writeAndFlush(one(SHUT)).addListener(_ -> context.close());
                        }
                    });
        }

        /** Both channels have one thread, so the descriptor can't be closed, and its number used again, meanwhile. */
        private static void pass(ChannelHandlerContext context, Channel hatch) {
            var caller = (EpollSocketChannel) context.channel();
            if (caller.isOpen()) {
                hatch.writeAndFlush(caller.fd());
            }
            hatch.close();
            context.close();
        }
    }

    @ChannelHandler.Sharable
    private static final class Taker extends ChannelInboundHandlerAdapter {
        private final EventLoopGroup loops;
        private final ChannelHandler initializer;

        Taker(EventLoopGroup loops, ChannelHandler initializer) {
            this.loops = loops;
            this.initializer = initializer;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            var caller = new EpollSocketChannel(((FileDescriptor) message).intValue());
            caller.pipeline().addLast(new Opener(), initializer);
            loops.register(caller).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }

    private static final class Opener extends ChannelInboundHandlerAdapter {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            context.writeAndFlush(one(OPEN));
            context.pipeline().remove(this);
            context.fireChannelActive();
        }
    }
}
