package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that operates on a running cluster. */
abstract class ClientCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    /** Returns the exit status. */
    abstract int executeCommand(ClusterClient client) throws IOException;

    /** Called before {@link #executeCommand}. */
    void prepareClient(ClusterClient client) {}

    @Override
    public final Integer call() throws IOException {
        try (ClusterClient client = cluster.openClient()) {
            prepareClient(client);
            return executeCommand(client);
        }
    }

    final ClusterFile readClusterFile() {
        return cluster.readClusterFile();
    }

    static void printJson(Object value) throws IOException {
        System.out.writeBytes(ApiJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value));
        System.out.println();
    }
}
