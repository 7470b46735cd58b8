package io.tickgraph.server.raft;

import java.util.function.Consumer;

/**
 * What all members of one process share.
 *
 * @param halt terminates the process with a reason
 */
record RaftContext(
        RaftSettings settings,
        AppliedState<?, ?> appliedState,
        PeerCaller caller,
        PeerDirectory peers,
        Consumer<String> halt) {}
