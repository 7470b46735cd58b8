package io.tickgraph.server.config;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.security.Tls;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A coordinator's entry in the {@link ClusterConfig}.
 *
 * @param port the first of three consecutive ports: HTTP API, transport, Raft
 */
public record CoordinatorEndpoint(String name, String host, int port, boolean voting) {
    public static final int DEFAULT_PORT = 7400;
    public static final int PORT_COUNT = 3;

    private static final int MAX_PORT = 65_536 - PORT_COUNT;
    private static final Pattern HOST_PATTERN =
            Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,240}|[0-9A-Fa-f.]*:[0-9A-Fa-f:.]+");
    private static final Pattern ENDPOINT_PATTERN =
            Pattern.compile("(?:([^=]+)=)?(?:\\[([^]]+)]|([^:=]+))(?::(\\d{1,9}))?");

    public CoordinatorEndpoint {
        ProcessNames.checkName("coordinator name", name);
        if (host == null || !HOST_PATTERN.matcher(host).matches() || host.equals("0.0.0.0") || host.equals("::")) {
            throw new InvalidInputException("Invalid host \"" + host + "\" of " + name
                    + ": expected the DNS name or IP address under which the other machines reach it");
        }
        if (port < 1 || port > MAX_PORT) {
            throw new InvalidInputException("The port " + port + " of " + name + " is outside 1.." + MAX_PORT);
        }
    }

    /** Returns the default name of the coordinator at {@code index}, counted from 0. */
    public static String getDefaultName(int index) {
        return "coordinator-" + (index + 1);
    }

    /** Parses {@code [NAME=]HOST[:PORT]}. */
    public static CoordinatorEndpoint parse(String text, String defaultName, boolean voting) {
        Matcher matcher = ENDPOINT_PATTERN.matcher(text.strip());
        if (!matcher.matches()) {
            throw new InvalidInputException("Invalid coordinator \"" + text
                    + "\": expected [NAME=]HOST[:PORT], with brackets around an IPv6 address");
        }
        return new CoordinatorEndpoint(
                Objects.requireNonNullElse(matcher.group(1), defaultName),
                Objects.requireNonNullElse(matcher.group(2), matcher.group(3)).toLowerCase(Locale.ROOT),
                matcher.group(4) == null ? DEFAULT_PORT : Integer.parseInt(matcher.group(4)),
                voting);
    }

    /** Refuses a host that HTTPS clients refuse in a URL or a certificate, although it may resolve. */
    void checkHostIsValidInUrl() {
        boolean isValid;
        try {
            isValid = new URI(toApiUrl()).getHost() != null && !host.endsWith(".");
        } catch (URISyntaxException exception) {
            isValid = false;
        }
        if (!isValid) {
            throw new InvalidInputException("HTTPS clients refuse the host \"" + host + "\" of " + name
                    + ". Use its IP address, or a name of letters, digits and inner hyphens with dots between them");
        }
    }

    public String toApiUrl() {
        return (Tls.isRequiredFor(host) ? "https://" : "http://") + new HostAndPort(host, port);
    }

    /** Returns the address in the transport's notation, which has no brackets. */
    String toTransportAddress() {
        return host + ":" + computeTransportPort();
    }

    public int computeTransportPort() {
        return port + 1;
    }

    HostAndPort toRaftAddress() {
        return new HostAndPort(host, port + 2);
    }
}
