package io.tickgraph.server.config;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.security.ClusterCredentials;
import io.tickgraph.server.security.Tls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The content of {@code process-config.json}: what every coordinator and worker of a cluster needs.
 *
 * @param revision how often {@code cluster init} has changed the file
 */
public record ClusterConfig(ClusterCredentials credentials, List<CoordinatorEndpoint> coordinators, int revision) {
    public static final String FILE_NAME = "process-config.json";

    public ClusterConfig {
        coordinators = List.copyOf(coordinators);
        checkCoordinators(coordinators);
    }

    /** Throws {@link InvalidInputException} if {@code file} is missing or invalid. */
    public static ClusterConfig readFile(Path file) {
        return JsonFiles.readRecord(file, ClusterConfig.class, "credentials", "coordinators");
    }

    public static void checkVoterCount(long voterCount) {
        if (voterCount != 1 && (voterCount < 2 || voterCount > 8 || voterCount % 2 != 0)) {
            throw new InvalidInputException("The number of voting coordinators is " + voterCount
                    + ", but must be 2, 4, 6 or 8 (or 1, for development). With an odd number, one outdated disk could "
                    + "lose commits. 4 tolerate one failure, and 6 two");
        }
    }

    public void writeFile(Path file) throws IOException {
        JsonFiles.writeRecord(file, this);
    }

    public List<String> listTransportAddresses() {
        return coordinators.stream()
                .map(CoordinatorEndpoint::toTransportAddress)
                .toList();
    }

    public Map<String, HostAndPort> mapVoterAddresses() {
        return coordinators.stream()
                .filter(CoordinatorEndpoint::voting)
                .collect(Collectors.toMap(CoordinatorEndpoint::name, CoordinatorEndpoint::toRaftAddress));
    }

    public ClusterFile toClusterFile(List<ClusterFile.ProcessEntry> processes) {
        List<String> apiUrls =
                coordinators.stream().map(CoordinatorEndpoint::toApiUrl).toList();
        return new ClusterFile(apiUrls, credentials.apiToken(), credentials.caCertificatePem(), processes);
    }

    static void checkCoordinators(List<CoordinatorEndpoint> coordinators) {
        checkVoterCount(
                coordinators.stream().filter(CoordinatorEndpoint::voting).count());
        for (int index = 0; index < coordinators.size(); index++) {
            CoordinatorEndpoint second = coordinators.get(index);
            for (CoordinatorEndpoint first : coordinators.subList(0, index)) {
                if (first.name().equals(second.name())) {
                    throw new InvalidInputException("Two coordinators are named " + first.name());
                }
                String names = first.name() + " and " + second.name();
                if (Tls.isRequiredFor(first.host()) != Tls.isRequiredFor(second.host())) {
                    throw new InvalidInputException(names + " cannot reach each other: only one has a loopback host");
                }
                if (first.host().equals(second.host())
                        && Math.abs(first.port() - second.port()) < CoordinatorEndpoint.PORT_COUNT) {
                    throw new InvalidInputException("The ports of " + names + " on " + first.host()
                            + " overlap: each uses " + CoordinatorEndpoint.PORT_COUNT + " consecutive ports");
                }
            }
        }
    }
}
