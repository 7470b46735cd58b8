package io.tickgraph.protocol;

/** The state machine of one process. Called on the event loop only; an exception terminates the process. */
public interface Node {
    void start();

    /** Handles a message from the process that listens at {@code senderAddress}. */
    void handleMessage(String senderAddress, Message message);

    /** Reports that a connection to {@code address} was closed or refused. Messages to it may have been lost. */
    void handleDisconnect(String address);
}
