package io.tickgraph.protocol.worker.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayGridTest {
    @Test
    void relaysWaitForExactlyTheirSendersAndHaveFewPeers() {
        for (int workerCount = 1; workerCount <= 70; workerCount++) {
            List<String> addresses = IntStream.range(0, workerCount)
                    .mapToObj(index -> "worker-" + index)
                    .toList();
            var grids = new HashMap<String, RelayGrid>();
            addresses.forEach(address -> grids.put(address, new RelayGrid(addresses, address)));
            grids.forEach((relay, relayGrid) -> {
                var peers = new HashSet<>(relayGrid.getRelays());
                grids.forEach((sender, senderGrid) -> {
                    assertEquals(
                            senderGrid.getRelays().contains(relay),
                            relayGrid.getFeeders().contains(sender));
                    addresses.stream()
                            .filter(destination ->
                                    senderGrid.getRelay(destination).equals(relay))
                            .forEach(peers::add);
                });
                assertTrue(peers.size() < 2 * Math.sqrt(addresses.size()) + 1, relay + " sends to " + peers);
            });
        }
    }
}
