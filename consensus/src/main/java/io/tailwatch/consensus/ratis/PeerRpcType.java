package io.tailwatch.consensus.ratis;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** The hook by which Ratis finds {@link PeerRpc}. Public only because Ratis makes it by reflection. */
public final class PeerRpcType implements RpcType {
    static final String KEY = "tailwatch.rpc";

    @Override
    public String name() {
        return PeerRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(KEY, PeerRpc.class);
    }
}
