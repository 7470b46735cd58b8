package io.tickgraph.server.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Consecutive free loopback ports outside the ephemeral range, reserved until {@link #close}.
 *
 * <p>The port space is divided into aligned blocks. A reservation listens at the first port of its block,
 * which excludes concurrent launchers of any user until the launched processes have bound the other ports.
 * A listener at the {@link #computeLastPort last port} keeps new reservations from a block, but not its owner's.
 */
public final class PortBlock implements AutoCloseable {
    /** The number of usable ports in a block. */
    private static final int MAX_PORT_COUNT = 63;

    private static final int BLOCK_SIZE = MAX_PORT_COUNT + 1;
    private static final int MIN_PORT = 10_240;
    private static final int DEFAULT_FIRST_EPHEMERAL_PORT = 32_768;
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

    private final ServerSocket reservationSocket;

    private PortBlock(ServerSocket reservationSocket) {
        this.reservationSocket = reservationSocket;
    }

    /** Reserves a random free block. */
    public static PortBlock reserveBlock() throws IOException {
        var firstPorts = new ArrayList<Integer>();
        int endPort = findEndPort();
        for (int port = MIN_PORT; port + BLOCK_SIZE <= endPort; port += BLOCK_SIZE) {
            firstPorts.add(port + 1);
        }
        Collections.shuffle(firstPorts, new SecureRandom());
        for (int firstPort : firstPorts) {
            // The last port comes first, because a probe of the others could fail a concurrent restart of their owner.
            Optional<PortBlock> block =
                    isPortFree(computeLastPort(firstPort)) ? tryReserve(firstPort, MAX_PORT_COUNT) : Optional.empty();
            if (block.isPresent()) {
                return block.get();
            }
        }
        throw new IOException(
                "No " + BLOCK_SIZE + " consecutive loopback ports are free in " + MIN_PORT + ".." + endPort);
    }

    /** Reserves the block with the given {@link #getFirstPort first port} if its first {@code portCount} ports are free. */
    public static Optional<PortBlock> tryReserve(int firstPort, int portCount) {
        PortBlock block;
        try {
            block = new PortBlock(bindPort(firstPort - 1));
        } catch (IOException portInUse) {
            return Optional.empty();
        }
        if (IntStream.range(firstPort, firstPort + portCount).allMatch(PortBlock::isPortFree)) {
            return Optional.of(block);
        }
        block.close();
        return Optional.empty();
    }

    public static int computeLastPort(int firstPort) {
        return firstPort + MAX_PORT_COUNT - 1;
    }

    public int getFirstPort() {
        return reservationSocket.getLocalPort() + 1;
    }

    @Override
    public void close() {
        try {
            reservationSocket.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static boolean isPortFree(int port) {
        try (var _ = bindPort(port)) {
            return true;
        } catch (IOException portInUse) {
            return false;
        }
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }

    /** If the ephemeral range leaves too few ports below it, an overlap is unavoidable and the default is used. */
    private static int findEndPort() throws IOException {
        if (!Files.isReadable(EPHEMERAL_RANGE_FILE)) {
            return DEFAULT_FIRST_EPHEMERAL_PORT;
        }
        int firstEphemeralPort = Integer.parseInt(
                Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s+", 2)[0]);
        return firstEphemeralPort >= MIN_PORT + 32 * BLOCK_SIZE ? firstEphemeralPort : DEFAULT_FIRST_EPHEMERAL_PORT;
    }
}
