package io.tickgraph.cli.cluster;

import io.tickgraph.server.config.ClusterInitializer;
import io.tickgraph.server.config.CoordinatorEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = {
            "Create the credentials and configuration of a cluster of real machines.",
            "On an existing directory, change the coordinators' hosts and keep the credentials."
        })
final class InitCommand implements Callable<Integer> {
    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The directory for the files.")
    private Path directory;

    @Option(
            names = "--coordinators",
            required = true,
            split = ",",
            paramLabel = "[NAME=]HOST[:PORT]",
            description = "The voting coordinators: 4, or 6 to tolerate two failures. Each uses PORT (default: "
                    + CoordinatorEndpoint.DEFAULT_PORT + ") and the next two.")
    private List<String> voters;

    @Option(
            names = "--non-voting-coordinators",
            split = ",",
            paramLabel = "[NAME=]HOST[:PORT]",
            description = "Further coordinators, which host runs and serve the API.")
    private List<String> nonVoters = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        List<CoordinatorEndpoint> coordinators = ClusterInitializer.parseCoordinators(directory, voters, nonVoters);
        boolean isNew = ClusterInitializer.writeDirectory(directory, coordinators);
        coordinators.forEach(coordinator -> System.err.println(coordinator.name() + "  " + coordinator.toApiUrl()));
        System.err.printf("""

                %s in %s:
                  process-config.json  secret; copy it to every coordinator and worker machine
                  cluster.json         secret; give it to the users
                  ca.pem               verifies the HTTPS API in curl and browsers
                  ca-key.json          secret; keep it here, to change the coordinators later

                """, isNew ? "Created" : "Updated", directory);
        System.err.print(isNew ? """
                Next:
                  on each coordinator  tickgraph coordinator --config process-config.json --data-directory DIR
                  on each worker       tickgraph worker --config process-config.json --data-directory DIR
                  then once            tickgraph cluster bootstrap --config process-config.json
                """ : """
                Next: distribute the files, start the new coordinators, then restart the other processes one at a time.
                """);
        return 0;
    }
}
