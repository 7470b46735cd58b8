package io.tickgraph.server.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PortBlockTest {
    @Test
    void keepsBlockForItsOwnerWhileItsLastPortIsBound() throws IOException {
        PortBlock block = PortBlock.reserveBlock();
        int firstPort = block.getFirstPort();
        try (var _ = new ServerSocket(PortBlock.computeLastPort(firstPort), 1, InetAddress.getLoopbackAddress())) {
            assertEquals(Optional.empty(), PortBlock.tryReserve(firstPort, 3));
            block.close();
            try (var otherBlock = PortBlock.reserveBlock()) {
                assertNotEquals(firstPort, otherBlock.getFirstPort());
            }
            try (var ownBlock = PortBlock.tryReserve(firstPort, 24).orElseThrow()) {
                assertEquals(firstPort, ownBlock.getFirstPort());
            }
        }
    }
}
