package io.tickgraph.server.config;

/** A TCP endpoint. {@code host} is a DNS name or an IP literal without brackets. */
public record HostAndPort(String host, int port) {
    /** Returns {@code host:port}, with brackets around an IPv6 literal. */
    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
