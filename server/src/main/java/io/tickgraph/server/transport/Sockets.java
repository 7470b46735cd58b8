package io.tickgraph.server.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.security.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Creates and configures the channels of a transport. */
final class Sockets implements AutoCloseable {
    /** Allows one retransmission of the SYN. A new attempt then recovers sooner than TCP's backoff would. */
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;
    /** The kernel closes a connection whose data or keepalive probes stay unacknowledged for this long. */
    static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 5000;

    private static final int KEEPALIVE_IDLE_SECONDS = 60;
    /** Bounds the unsent bytes in the kernel, which an urgent frame cannot overtake. */
    private static final long MAX_UNSENT_BYTES = 256 << 10;

    private static final int READ_BUFFER_BYTES = 128 << 10;
    private static final int MAX_READS_PER_POLL = 4;
    private static final int LISTEN_BACKLOG = 4096;

    private final EventLoop eventLoop;
    private final ClusterCredentials credentials;
    private final Predicate<String> requiresTls;
    private final ExecutorService resolver =
            LaneExecutors.createElasticPool(4, new DefaultThreadFactory("resolver", true));
    private @Nullable TlsHandlers tlsHandlers;

    /** A resolved address, and whether its host requires TLS. */
    record Endpoint(InetSocketAddress socketAddress, boolean usesTls) {}

    Sockets(EventLoop eventLoop, ClusterCredentials credentials, Predicate<String> requiresTls) {
        this.eventLoop = eventLoop;
        this.credentials = credentials;
        this.requiresTls = requiresTls;
    }

    /** Binds a listener that accepts nothing until auto-read is enabled. Blocks; not for the event loop. */
    Channel bindListener(NodeRuntime.Options options, Function<Channel, Connection> connectionFactory)
            throws IOException {
        boolean usesTls = requiresTls.test(options.host());
        InetAddress bindAddress = InetAddress.getByName(options.bindHost());
        if (usesTls) {
            tlsHandlers = new TlsHandlers(credentials);
        } else if (!bindAddress.isLoopbackAddress()) {
            throw new InvalidInputException("host=" + options.host() + " is a loopback address, but bindHost="
                    + options.bindHost() + " is not. Set the host to an address that other machines can reach.");
        }
        ChannelFuture bound = new ServerBootstrap()
                .group(eventLoop)
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, LISTEN_BACKLOG)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(createInitializer(usesTls, false, connectionFactory))
                .bind(bindAddress, options.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "Cannot listen on " + options.bindHost() + ":" + options.port() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        return bound.channel();
    }

    /** Resolves {@code host:port} outside the event loop, because a name server may be unreachable. */
    CompletableFuture<Endpoint> resolveAddress(String address) {
        return CompletableFuture.supplyAsync(
                () -> {
                    int colonIndex = address.lastIndexOf(':');
                    if (colonIndex <= 0) {
                        throw new InvalidInputException("Expected host:port, got address=" + address);
                    }
                    String host = address.substring(0, colonIndex);
                    var resolved = new InetSocketAddress(host, Integer.parseInt(address.substring(colonIndex + 1)));
                    if (resolved.isUnresolved()) {
                        throw new InvalidInputException("Cannot resolve host=" + host);
                    }
                    return new Endpoint(resolved, requiresTls.test(host));
                },
                resolver);
    }

    /** Starts connecting and returns whether a socket was created. Later failures reach the {@link Connection}. */
    boolean openConnection(Endpoint endpoint, Function<Channel, Connection> connectionFactory) {
        return new Bootstrap()
                .group(eventLoop)
                .channel(EpollSocketChannel.class)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(createInitializer(endpoint.usesTls(), true, connectionFactory))
                .connect(endpoint.socketAddress())
                .channel()
                .isRegistered();
    }

    @Override
    public void close() {
        resolver.shutdownNow();
    }

    private ChannelInitializer<EpollSocketChannel> createInitializer(
            boolean usesTls, boolean isInitiator, Function<Channel, Connection> connectionFactory) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(EpollSocketChannel channel) {
                channel.pipeline().addLast(connectionFactory.apply(channel));
                configureChannel(channel);
                if (usesTls) {
                    if (tlsHandlers == null) {
                        tlsHandlers = new TlsHandlers(credentials);
                    }
                    channel.pipeline().addFirst(tlsHandlers.createHandler(channel.alloc(), isInitiator));
                }
            }
        };
    }

    private static void configureChannel(EpollSocketChannel channel) {
        channel.config()
                .setAllocator(PooledByteBufAllocator.DEFAULT)
                .setRecvByteBufAllocator(
                        new FixedRecvByteBufAllocator(READ_BUFFER_BYTES).maxMessagesPerRead(MAX_READS_PER_POLL))
                .setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config()
                .setTcpUserTimeout(UNACKNOWLEDGED_TIMEOUT_MILLIS)
                .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS)
                .setTcpKeepIntvl(1);
        try {
            channel.config().setTcpNotSentLowAt(MAX_UNSENT_BYTES);
        } catch (ChannelException _) {
            // Some container kernels lack this option, which affects latency only.
        }
    }
}
