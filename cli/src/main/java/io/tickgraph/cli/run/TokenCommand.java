package io.tickgraph.cli.run;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.console.TextTable;
import io.tickgraph.server.api.TokenRequest;
import io.tickgraph.server.api.TokenStatus;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands that operate on users' tokens. */
@Command(
        name = "token",
        description = "Create, list and revoke the tokens of users.",
        subcommands = {TokenCommand.Create.class, TokenCommand.ListTokens.class, TokenCommand.Revoke.class})
public final class TokenCommand {
    /** {@code tickgraph token create}. */
    @Command(
            name = "create",
            description = "Write a cluster file with a new token for a user, and print the token's id.")
    public static final class Create extends ClientCommand {
        @Parameters(paramLabel = "USER", description = "The owner of the token's runs.")
        private String user;

        @Option(names = "--output", required = true, paramLabel = "FILE", description = "The new cluster file.")
        private Path outputFile;

        @Option(names = "--role", paramLabel = "ROLE", description = "reader, user (default) or admin.")
        private @Nullable String role;

        @Option(
                names = "--grant",
                paramLabel = "GRANT",
                description =
                        "high-priority, or jars, which lets the user execute any code as the cluster. Repeatable.")
        private List<String> grants = new ArrayList<>();

        @Option(
                names = "--archive-prefix",
                paramLabel = "URL",
                description =
                        "A directory or s3://BUCKET/PREFIX below which the user may archive and restore. Repeatable.")
        private List<String> archivePrefixes = new ArrayList<>();

        @Override
        int executeCommand(ClusterClient client) throws IOException {
            // The file could be the only copy of another token.
            if (Files.exists(outputFile, LinkOption.NOFOLLOW_LINKS)) {
                throw new InvalidInputException("--output " + outputFile + " already exists. Choose another file");
            }
            Path directory = outputFile.toAbsolutePath().resolveSibling("");
            if (!Files.isDirectory(directory) || !Files.isWritable(directory)) {
                throw new InvalidInputException("--output " + outputFile + " is not in a writable directory");
            }
            ClusterFile cluster = readClusterFile();
            TokenStatus created = client.createToken(new TokenRequest(
                    HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()),
                    user,
                    role,
                    grants,
                    archivePrefixes.stream()
                            .map(prefix -> ArchiveUrl.parseArgument(prefix).text())
                            .toList()));
            String token = Objects.requireNonNull(created.token());
            new ClusterFile(cluster.apiUrls(), token, cluster.caCertificate(), List.of()).writeFile(outputFile);
            System.out.println(created.tokenId());
            return ExitCode.OK;
        }
    }

    /** {@code tickgraph token list}. */
    @Command(name = "list", description = "List your tokens or, as an administrator, all.")
    public static final class ListTokens extends ClientCommand {
        @Option(names = "--json", description = "Print JSON with the keys of the HTTP API.")
        private boolean printsJson;

        @Override
        int executeCommand(ClusterClient client) throws IOException {
            List<TokenStatus> tokens = client.listTokens();
            if (printsJson) {
                printJson(tokens);
                return ExitCode.OK;
            }
            var table = new TextTable("TOKEN ID", "USER", "ROLE", "CREATED", "GRANTS", "ARCHIVE PREFIXES");
            for (TokenStatus token : tokens) {
                table.addRow(
                        token.tokenId(),
                        token.user(),
                        token.role(),
                        token.createdAt(),
                        String.join(", ", token.grants()),
                        String.join(", ", token.archivePrefixes()));
            }
            System.out.println(table);
            return ExitCode.OK;
        }
    }

    /** {@code tickgraph token revoke}. */
    @Command(name = "revoke", description = "Revoke a token. The runs of its user continue.")
    public static final class Revoke extends ClientCommand {
        @Parameters(paramLabel = "TOKEN_ID", description = "As shown by 'token list'.")
        private String tokenId;

        @Override
        int executeCommand(ClusterClient client) throws IOException {
            client.revokeToken(tokenId);
            return ExitCode.OK;
        }
    }
}
