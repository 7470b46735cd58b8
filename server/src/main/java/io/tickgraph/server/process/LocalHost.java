package io.tickgraph.server.process;

import com.sun.management.OperatingSystemMXBean;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.config.ClusterConfig;
import io.tickgraph.server.config.CoordinatorEndpoint;
import io.tickgraph.server.security.Tls;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The name, resources and addresses of this machine, from which process defaults follow. */
public final class LocalHost {
    private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");

    private LocalHost() {}

    public static String getName() throws IOException {
        // InetAddress.getLocalHost fails or stalls where the host name has no DNS entry.
        return Files.isReadable(HOST_NAME_FILE)
                ? Files.readAllLines(HOST_NAME_FILE).getFirst()
                : InetAddress.getLocalHost().getHostName();
    }

    public static int getCoreCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    /** Returns 80% of the memory of this machine or container. The rest is left to the system and page cache. */
    public static long getUsableMemoryBytes() {
        return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize() / 5 * 4;
    }

    /** Returns the only coordinator whose host is this machine. */
    public static CoordinatorEndpoint findCoordinator(ClusterConfig config) {
        List<CoordinatorEndpoint> candidates = config.coordinators().stream()
                .filter(coordinator -> isLocal(coordinator.host()))
                .toList();
        if (candidates.size() != 1) {
            throw new InvalidInputException(candidates.size()
                    + " of the configured coordinators have an address of this machine; select one with --name");
        }
        return candidates.getFirst();
    }

    /** Returns the host under which the cluster can reach this machine: the source address of its route there. */
    public static String findAdvertisedHost(ClusterConfig config) throws IOException {
        String localCoordinatorHost = null;
        var failure = new IOException("No coordinator has a route from this machine; check the network or set --host");
        for (CoordinatorEndpoint coordinator : config.coordinators()) {
            // Connecting a datagram socket selects a route and sends nothing.
            try (var socket = new DatagramSocket()) {
                socket.connect(new InetSocketAddress(coordinator.host(), coordinator.computeTransportPort()));
                if (!socket.getLocalAddress().isLoopbackAddress()) {
                    return socket.getLocalAddress().getHostAddress();
                }
                localCoordinatorHost = coordinator.host();
            } catch (IOException exception) {
                failure.addSuppressed(exception);
            }
        }
        if (localCoordinatorHost == null) {
            throw failure;
        }
        return localCoordinatorHost;
    }

    /** Returns the interface on which a process with {@code advertisedHost} listens. Plaintext stays on loopback. */
    static String chooseBindHost(String advertisedHost, Optional<String> requestedHost) throws IOException {
        boolean usesTls = Tls.isRequiredFor(advertisedHost);
        if (requestedHost.isPresent()) {
            if (!usesTls && Tls.isRequiredFor(requestedHost.get())) {
                throw new InvalidInputException("--bind " + requestedHost.get()
                        + " would expose the unencrypted ports of a process whose host is " + advertisedHost);
            }
            InetAddress requestedAddress = InetAddress.getByName(requestedHost.get());
            if (usesTls
                    && !requestedAddress.isAnyLocalAddress()
                    && !requestedAddress.isLoopbackAddress()
                    && resolvesToLoopback(advertisedHost)) {
                throw createLoopbackError(
                        advertisedHost,
                        "so the processes of this machine would not reach --bind " + requestedHost.get());
            }
            return requestedHost.get();
        }
        if (usesTls && InetAddress.getByName(advertisedHost).isLoopbackAddress()) {
            throw createLoopbackError(advertisedHost, "which other machines cannot reach");
        }
        return advertisedHost;
    }

    /** Some distributions map a machine's own name to a loopback address. */
    private static InvalidInputException createLoopbackError(String host, String consequence) {
        return new InvalidInputException("The host " + host + " resolves to a loopback address on this machine, "
                + consequence + ". Map it to the machine's address in /etc/hosts, or pass --bind 0.0.0.0 to listen"
                + " on all interfaces.");
    }

    /** Behind address translation, a machine may be unable to resolve the name under which others reach it. */
    private static boolean resolvesToLoopback(String host) {
        try {
            return InetAddress.getByName(host).isLoopbackAddress();
        } catch (UnknownHostException _) {
            return false;
        }
    }

    private static boolean isLocal(String host) {
        try {
            InetAddress address = InetAddress.getByName(host);
            return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
        } catch (IOException unresolvedHost) {
            return false;
        }
    }
}
