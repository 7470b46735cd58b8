package io.tickgraph.protocol;

/** The deterministic transition function of a {@link CommitLog}, and the stored form of its states and commands. */
public interface StateMachine<S, C> {
    S createInitialState();

    S apply(S state, C command);

    byte[] encodeState(S state);

    S decodeState(byte[] encoded);

    byte[] encodeCommand(C command);

    C decodeCommand(byte[] encoded);
}
