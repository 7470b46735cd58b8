package io.tickgraph.protocol;

/**
 * One start of one process.
 *
 * @param machine the failure domain
 * @param address the {@code host:port} of the process's transport
 * @param incarnation a random value that differs at each start
 * @param rack the label of the machines that may fail together with this one, or an empty string
 */
public record NodeIdentity(String name, String machine, String address, long incarnation, String rack) {
    public NodeIdentity(String name, String machine, String address, long incarnation) {
        this(name, machine, address, incarnation, "");
    }
}
