package io.tickgraph.protocol.run;

import io.tickgraph.engine.Engine;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.ShardProgram;
import java.util.List;

/** An engine that only a coordinator can use. Its one global sums the shards' contributions. */
public final class CountingEngine implements Engine, GlobalPlan {
    @Override
    public ShardProgram loadProgram(String scenarioJson, String graphManifestJson, byte[] modelJar) {
        throw new AssertionError("A coordinator loads no program");
    }

    @Override
    public GlobalPlan decodeGlobalPlan(byte[] encoded) {
        return this;
    }

    @Override
    public long[] createInitialGlobals() {
        return new long[1];
    }

    @Override
    public long[] inheritGlobals(GlobalPlan parent, long[] parentGlobals, int tick) {
        return parentGlobals;
    }

    @Override
    public boolean needsSetup(long[] globals) {
        return false;
    }

    @Override
    public long[] applySetup(long[] globals, long[] sums) {
        return globals;
    }

    @Override
    public boolean wakesAllShards(int tick, long[] globals) {
        return false;
    }

    @Override
    public long[] advanceGlobals(int tick, long[] globals, List<long[]> contributions) {
        return new long[] {
            globals[0] + contributions.stream().mapToLong(values -> values[0]).sum()
        };
    }

    @Override
    public List<String> getCounterNames() {
        return List.of("sum");
    }

    @Override
    public long[] getCounters(long[] globals) {
        return globals;
    }

    @Override
    public byte[] encodePlan() {
        return new byte[0];
    }
}
