package io.tickgraph.protocol;

/**
 * One start of one process.
 *
 * @param machine the failure domain
 * @param address the {@code host:port} of the process's transport
 * @param incarnation a random value that differs at each start
 */
public record NodeIdentity(String name, String machine, String address, long incarnation) {}
