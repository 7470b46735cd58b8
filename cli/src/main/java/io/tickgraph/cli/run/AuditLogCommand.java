package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.console.TextTable;
import io.tickgraph.server.api.AuditStatus;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code tickgraph audit-log}. */
@Command(
        name = "audit-log",
        description = "Show who paused, resumed, reprioritized, cancelled or deleted runs, or changed tokens.")
public final class AuditLogCommand extends ClientCommand {
    @Option(names = "--json", description = "Print JSON with the keys of the HTTP API.")
    private boolean printsJson;

    @Override
    int executeCommand(ClusterClient client) throws IOException {
        List<AuditStatus> entries = client.listAuditEntries();
        if (printsJson) {
            printJson(entries);
        } else {
            var table = new TextTable("TIME", "USER", "ACTION", "RUN", "NAME", "OWNER", "TOKEN ID");
            entries.forEach(entry -> table.addRow(
                    entry.time(),
                    entry.user(),
                    entry.action(),
                    entry.runId(),
                    entry.name(),
                    entry.owner(),
                    entry.tokenId()));
            System.out.println(table);
        }
        return ExitCode.OK;
    }
}
