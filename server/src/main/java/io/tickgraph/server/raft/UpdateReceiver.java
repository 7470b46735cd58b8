package io.tickgraph.server.raft;

import io.tickgraph.server.config.HostAndPort;
import java.io.IOException;

/** Applies the leader's replies. A transfer of the whole state may outlast many requests, which then share it. */
final class UpdateReceiver {
    private final AppliedState<?, ?> appliedState;
    private final PeerCaller caller;

    UpdateReceiver(AppliedState<?, ?> appliedState, PeerCaller caller) {
        this.appliedState = appliedState;
        this.caller = caller;
    }

    /** Returns when the applied state has reached the index of {@code update}. Thread-safe. */
    void applyUpdate(HostAndPort leaderAddress, PeerReply.Update update) throws IOException {
        update.batches().forEach(appliedState::applyBatch);
        if (appliedState.getIndex() < update.index()) {
            catchUpTo(leaderAddress, update.index());
        }
    }

    private synchronized void catchUpTo(HostAndPort leaderAddress, long index) throws IOException {
        if (appliedState.getIndex() < index) {
            // The transfer that this call has waited for may have left only a few batches.
            var request = new PeerRequest.Fetch(appliedState.getWitness(), appliedState.getIndex());
            caller.call(leaderAddress, request, PeerReply.Update.class)
                    .batches()
                    .forEach(appliedState::applyBatch);
        }
        if (appliedState.getIndex() < index) {
            var request = new PeerRequest.GetState(appliedState.getWitness());
            appliedState.restoreState(
                    caller.call(leaderAddress, request, PeerReply.State.class).state());
        }
        if (appliedState.getIndex() < index) {
            throw new IOException("The state of " + leaderAddress + " is no longer at index=" + index);
        }
    }
}
