package io.tickgraph.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One TCP connection: the handshake, then frames in both directions. */
final class Connection extends ChannelInboundHandlerAdapter {
    /** Long, because hundreds of JVMs that have just started may run their handshakes on a few cores. */
    static final long HANDSHAKE_TIMEOUT_MILLIS = 15_000;

    private final Transport transport;
    private final Channel channel;
    private final FrameReader reader = new FrameReader(this::handleMessage, this::handleControlFrame);
    private @Nullable Handshake handshake;
    /** Known from the start on an outbound connection, and after the handshake on an inbound one. */
    private @Nullable Peer peer;

    private final boolean isOutbound;

    Connection(Transport transport, Channel channel, @Nullable Peer target) {
        this.transport = transport;
        this.channel = channel;
        peer = target;
        isOutbound = target != null;
        handshake = transport.createHandshake(isOutbound);
    }

    boolean isOutbound() {
        return isOutbound;
    }

    boolean isAuthenticated() {
        return handshake == null;
    }

    boolean isWritable() {
        return channel.isWritable();
    }

    void writeFrames(int maxBytes, Consumer<ByteBuf> writer) {
        ByteBuf buffer = channel.alloc().directBuffer(maxBytes, maxBytes);
        writer.accept(buffer);
        writeBuffer(buffer);
    }

    void writeSelect() {
        writeBuffer(Unpooled.copyLong(Frames.encodeControlFrame(Frames.Type.SELECT, 0)));
    }

    void close() {
        // Bypasses the TLS handler, which would wait to flush a close_notify to a peer that may be paused.
        ChannelHandlerContext first = channel.pipeline().firstContext();
        var _ = first == null ? channel.close() : first.close();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        writeBuffer(Unpooled.wrappedBuffer(Objects.requireNonNull(handshake).getHelloMessage()));
        transport.getLoop().schedule(MILLISECONDS.toNanos(HANDSHAKE_TIMEOUT_MILLIS), () -> {
            if (!isAuthenticated()) {
                close();
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            if (handshake != null && channel.isOpen()) {
                handshake
                        .readBytes(input, response -> writeBuffer(Unpooled.wrappedBuffer(response)))
                        .ifPresent(this::handleAuthenticated);
            }
            // After an error, the TLS handler may still deliver records that it had buffered.
            if (isAuthenticated() && channel.isOpen()) {
                reader.readFrames(input);
            }
        } finally {
            input.release();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (peer != null && channel.isWritable()) {
            transport.requestFlush(peer);
        }
    }

    /** Runs once for every channel, also one that never connected, and never inside another callback. */
    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        reader.releaseBuffers();
        transport.removeUnauthenticated(this);
        if (peer != null) {
            peer.handleClosed(this);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        transport.reportFailure(String.valueOf(channel.remoteAddress()), cause);
        close();
    }

    private void handleAuthenticated(String remoteAddress) {
        handshake = null;
        transport.removeUnauthenticated(this);
        Peer actual = transport.getPeer(remoteAddress);
        actual.addConnection(this);
        if (peer != null && !peer.equals(actual)) {
            peer.redirectTo(actual, this);
        }
        peer = actual;
        actual.handleAuthenticated(this);
    }

    private void handleMessage(ByteBuffer[] segments) {
        transport.deliverMessage(Objects.requireNonNull(peer), segments);
    }

    private void handleControlFrame(Frames.Type type, int argument) {
        Objects.requireNonNull(peer).handleControlFrame(this, type, argument);
    }

    private void writeBuffer(ByteBuf buffer) {
        var _ = channel.writeAndFlush(buffer, channel.voidPromise());
    }
}
