package io.tickgraph.server.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Registers {@link RatisRpc} with Ratis, which instantiates this class by name. */
public final class RatisRpcType implements RpcType {
    private static final String PARAMETER_KEY = "tickgraph.rpc";

    static Parameters createParameters(RatisRpc rpc) {
        var parameters = new Parameters();
        parameters.put(PARAMETER_KEY, rpc, RatisRpc.class);
        return parameters;
    }

    @Override
    public String name() {
        return RatisRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(PARAMETER_KEY, RatisRpc.class);
    }
}
