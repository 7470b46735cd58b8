package io.tickgraph.cli;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.RunResults;
import io.tickgraph.cli.run.ClusterOptions;
import io.tickgraph.results.ResultTasks;
import io.tickgraph.results.TableColumn;
import io.tickgraph.scenario.OutputFormat;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.RunStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/**
 * The Python client's child process, which executes many {@code results --table} requests in one JVM. Each line of
 * stdin is a JSON request and gets one line of JSON on stdout. Lines {@code progress BYTES TOTAL_BYTES} may precede it. The parent has at most one
 * pending request.
 */
@Command(name = ServeTablesCommand.NAME, hidden = true, description = "Write output tables for the Python client.")
final class ServeTablesCommand implements Callable<Integer> {
    static final String NAME = "serve-tables";

    private static final ExecutorService EXECUTOR =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

    @Mixin
    private ClusterOptions cluster;

    /** The components are the arguments of {@code tickgraph results}. */
    record Request(
            long runId,
            @Nullable String submittedAt,
            String table,
            String format,
            @Nullable String from,
            @Nullable String to,
            String outputDirectory) {}

    /** The columns of the file, and what {@code tickgraph results} would return and print about a failure or missing rows. */
    record Response(int exitStatus, String errorOutput, List<TableColumn> columns) {}

    @Override
    public Integer call() throws IOException {
        var responses = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        System.setOut(System.err); // A model jar may print while it is configured.
        try (ClusterClient client = cluster.openClient();
                var requests = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
            for (String line = requests.readLine(); line != null; line = requests.readLine()) {
                Request request = ApiJson.MAPPER.readValue(line, Request.class);
                // This thread keeps reading, so that the end of stdin also ends a request that is blocked.
                Thread.ofPlatform()
                        .daemon()
                        .uncaughtExceptionHandler((_, error) -> Main.exitWithError(error))
                        .start(() -> responses.println(ApiJson.MAPPER
                                .valueToTree(executeRequest(client, request, responses))
                                .toString()));
            }
        }
        return ExitCode.OK;
    }

    private static Response executeRequest(ClusterClient client, Request request, PrintStream responses) {
        try {
            if (request.submittedAt() != null) {
                client.expectSubmission(request.runId(), request.submittedAt());
            }
            Future<RunStatus> status = EXECUTOR.submit(() -> client.getRun(request.runId()));
            var messages = new StringJoiner("\n");
            RunResults.WrittenTable table = new RunResults(client, request.runId())
                    .selectTable(request.table())
                    .selectFormat(OutputFormat.valueOf(request.format().toUpperCase(Locale.ROOT)))
                    .selectTicks(request.from(), request.to())
                    .writeTable(
                            ResultTasks.awaitResult(status),
                            Path.of(request.outputDirectory()),
                            (bytes, totalBytes) -> responses.println("progress " + bytes + " " + totalBytes),
                            messages::add);
            table.extent().describeMissingRows().ifPresent(messages::add);
            return new Response(ExitCode.OK, messages.toString(), table.columns());
        } catch (IOException | RuntimeException exception) {
            var errorOutput = new StringWriter();
            int exitStatus = Main.reportFailure(exception, new PrintWriter(errorOutput));
            return new Response(exitStatus, errorOutput.toString(), List.of());
        }
    }
}
