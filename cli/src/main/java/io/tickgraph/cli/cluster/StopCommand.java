package io.tickgraph.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "stop",
        description = "Stop the processes of a local cluster. Its data stays, and 'cluster start' resumes it.")
final class StopCommand implements Callable<Integer> {
    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIR",
            description = "The directory given to 'cluster start'.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
        new LocalCluster(directory).stopClusterAndVerify();
        System.err.println("The cluster in " + directory + " is stopped.");
        return 0;
    }
}
