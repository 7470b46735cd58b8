package io.tickgraph.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.security.CertificateAuthority;
import io.tickgraph.server.security.ClusterCredentials;
import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Writes the administration directory of a cluster of real machines. */
public final class ClusterInitializer {
    static final String CA_CERTIFICATE_FILE_NAME = "ca.pem";
    private static final String CA_KEY_FILE_NAME = "ca-key.json";

    private ClusterInitializer() {}

    /**
     * Parses the coordinators of the cluster in {@code directory}. A default name follows from the position, except that a
     * non-voter keeps the name that its host and port already have, since it may be running.
     */
    public static List<CoordinatorEndpoint> parseCoordinators(
            Path directory, List<String> voters, List<String> nonVoters) {
        Path configFile = directory.resolve(ClusterConfig.FILE_NAME);
        Map<String, String> previousNamesByUrl = Files.exists(configFile)
                ? ClusterConfig.readFile(configFile).coordinators().stream()
                        .filter(previous -> !previous.voting())
                        .collect(Collectors.toMap(CoordinatorEndpoint::toApiUrl, CoordinatorEndpoint::name))
                : Map.of();
        List<Optional<String>> keptNames = nonVoters.stream()
                .map(text -> CoordinatorEndpoint.parse(text, CoordinatorEndpoint.getDefaultName(0), false))
                .map(parsed -> Optional.ofNullable(previousNamesByUrl.get(parsed.toApiUrl())))
                .toList();
        var usedNames = new HashSet<String>();
        keptNames.forEach(name -> name.ifPresent(usedNames::add));
        var coordinators = new ArrayList<CoordinatorEndpoint>();
        for (String text : voters) {
            coordinators.add(
                    CoordinatorEndpoint.parse(text, CoordinatorEndpoint.getDefaultName(coordinators.size()), true));
        }
        for (int index = 0; index < nonVoters.size(); index++) {
            String name = keptNames.get(index).orElseGet(() -> reserveName(coordinators.size(), usedNames));
            coordinators.add(CoordinatorEndpoint.parse(nonVoters.get(index), name, false));
        }
        return coordinators;
    }

    private static String reserveName(int firstIndex, Set<String> usedNames) {
        int index = firstIndex;
        while (!usedNames.add(CoordinatorEndpoint.getDefaultName(index))) {
            index++;
        }
        return CoordinatorEndpoint.getDefaultName(index);
    }

    /**
     * Creates the credentials in {@code directory} or, if it has them, changes only the coordinator list and the
     * certificate that names the coordinators' hosts.
     *
     * @return whether the cluster is new
     */
    public static boolean writeDirectory(Path directory, List<CoordinatorEndpoint> coordinators) throws IOException {
        ClusterConfig.checkCoordinators(coordinators);
        coordinators.forEach(CoordinatorEndpoint::checkHostIsValidInUrl);
        Path configFile = directory.resolve(ClusterConfig.FILE_NAME);
        boolean isNew = !Files.exists(configFile);
        ClusterCredentials credentials =
                isNew ? createCredentials(directory, coordinators) : renewCredentials(directory, coordinators);
        int revision = isNew ? 0 : ClusterConfig.readFile(configFile).revision() + 1;
        var config = new ClusterConfig(credentials, coordinators, revision);
        config.writeFile(configFile);
        config.toClusterFile(List.of()).writeFile(directory.resolve(ClusterFile.FILE_NAME));
        Path certificateFile = directory.resolve(CA_CERTIFICATE_FILE_NAME);
        PrivateFiles.writeAtomically(
                certificateFile, credentials.caCertificatePem().getBytes(UTF_8));
        Files.setPosixFilePermissions(certificateFile, PosixFilePermissions.fromString("rw-r--r--"));
        return isNew;
    }

    private static ClusterCredentials createCredentials(Path directory, List<CoordinatorEndpoint> coordinators)
            throws IOException {
        for (String name : List.of(CA_KEY_FILE_NAME, ClusterFile.FILE_NAME, CA_CERTIFICATE_FILE_NAME)) {
            Path file = directory.resolve(name);
            if (Files.exists(file)) {
                throw new InvalidInputException(file + " exists without " + ClusterConfig.FILE_NAME
                        + " and would be overwritten; choose another directory");
            }
        }
        CertificateAuthority authority = CertificateAuthority.generate();
        ClusterCredentials credentials = authority.issueCredentials(listHosts(coordinators));
        PrivateFiles.createDirectory(directory);
        JsonFiles.writeRecord(directory.resolve(CA_KEY_FILE_NAME), authority);
        return credentials;
    }

    private static ClusterCredentials renewCredentials(Path directory, List<CoordinatorEndpoint> coordinators) {
        Path configFile = directory.resolve(ClusterConfig.FILE_NAME);
        Path keyFile = directory.resolve(CA_KEY_FILE_NAME);
        ClusterConfig previous = ClusterConfig.readFile(configFile);
        checkChange(previous, new ClusterConfig(previous.credentials(), coordinators, previous.revision()));
        var authority = JsonFiles.readRecord(keyFile, CertificateAuthority.class, "certificate_pem", "key_pem");
        if (authority.clusterId() != previous.credentials().clusterId()) {
            throw new InvalidInputException(keyFile + " and " + configFile + " belong to different clusters");
        }
        return authority.issueCredentials(
                previous.credentials().apiToken(), previous.credentials().peerSecret(), listHosts(coordinators));
    }

    private static List<String> listHosts(List<CoordinatorEndpoint> coordinators) {
        return coordinators.stream().map(CoordinatorEndpoint::host).toList();
    }

    private static void checkChange(ClusterConfig previous, ClusterConfig next) {
        Map<String, HostAndPort> previousVoters = new TreeMap<>(previous.mapVoterAddresses());
        Map<String, HostAndPort> nextVoters = new TreeMap<>(next.mapVoterAddresses());
        if (!previousVoters.keySet().equals(nextVoters.keySet())) {
            throw new InvalidInputException("The voters of this cluster are " + previousVoters.keySet() + ", not "
                    + nextVoters.keySet() + ". Their hosts can change, but their names and number cannot");
        }
        nextVoters.forEach((name, address) -> {
            if (!address.equals(previousVoters.get(name)) && previousVoters.containsValue(address)) {
                throw new InvalidInputException(address.host() + " already runs another voter than " + name
                        + ". Keep the order of the coordinators, or name them with NAME=HOST");
            }
        });
    }
}
