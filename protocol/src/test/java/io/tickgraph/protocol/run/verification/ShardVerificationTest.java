package io.tickgraph.protocol.run.verification;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class ShardVerificationTest {
    @Test
    void countsLagOfStandbyOnly() {
        var shard = new ShardVerification(false);
        shard.verifiedTick = 7;
        assertEquals(0, shard.countLagTicks(10));

        shard.hasStandby = true;
        assertEquals(3, shard.countLagTicks(10));

        // A local replay has verified the later ticks.
        shard.recordStandbyTick(2, 10, 0, 1);
        assertEquals(8, shard.countLagTicks(10));
    }
}
