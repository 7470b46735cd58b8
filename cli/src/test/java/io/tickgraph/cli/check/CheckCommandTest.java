package io.tickgraph.cli.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.tickgraph.cli.Main;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.CommittedTick;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the command against mock coordinators, and on the histories that it records. */
class CheckCommandTest {
    private static final int FINAL_TICK = 200;
    private static final Pattern TICK_RANGE = Pattern.compile("/ticks\\?from=(\\d+)&to=(\\d+)");

    private final List<HttpServer> servers = new ArrayList<>();
    private final AtomicInteger committedTick = new AtomicInteger(20);
    private final StringWriter output = new StringWriter();

    @TempDir
    private Path directory;

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @ParameterizedTest
    @CsvSource({"0,0", "20,1"})
    void reportsSameResultLiveAndOffline(int lagTicks, int expectedStatus) throws IOException {
        Path history = directory.resolve("history.jsonl");
        Path reference = Files.writeString(
                directory.resolve("ticks.csv"),
                IntStream.rangeClosed(0, FINAL_TICK)
                        .mapToObj(tick ->
                                tick + "," + HistoryCheckerTest.createTick(tick).digest() + "," + tick)
                        .collect(Collectors.joining("\r\n", "tick,digest,updated\r\n", "\r\n\r\n")));
        Path cluster = directory.resolve("cluster.json");
        new ClusterFile(List.of(startCoordinator(0), startCoordinator(lagTicks)), "token", null, List.of())
                .writeFile(cluster);

        assertEquals(
                expectedStatus,
                executeCheck(
                        1,
                        "--cluster",
                        cluster,
                        "--interval",
                        1,
                        "--history",
                        history,
                        "--reference",
                        reference,
                        "--json"),
                output::toString);
        JsonNode report = ApiJson.MAPPER.readTree(output.toString());
        assertEquals(lagTicks > 0, report.at("/violation_counts/P4").asInt() > 0);
        assertEquals(FINAL_TICK + 1, report.path("compared_tick_count").asInt());

        Files.writeString(history, "{\"client\":0,\"response\":{\"ty", StandardOpenOption.APPEND);
        assertEquals(
                expectedStatus,
                executeCheck("--history", history, "--reference", directory, "--json"),
                output::toString);
        assertEquals(report, ApiJson.MAPPER.readTree(output.toString()));

        assertEquals(expectedStatus, executeCheck("--history", history));
        assertTrue(output.toString().contains("not checked"), output::toString);
    }

    /** A history of an earlier release has no {@code fork_tick}. */
    @Test
    void comparesCounterNamesOfEachTickAfterTheForkTick() throws IOException {
        String tick = ApiJson.MAPPER.writeValueAsString(
                new CommittedTick(0, "0000000000000000", Map.of("cases", 1L, "doses", 5L), 0, 0, 1));
        Path reference = Files.writeString(directory.resolve("cases.csv"), "tick,digest,cases\n0,0000000000000000,1\n");

        for (String forkTick : List.of(",\"fork_tick\":-1", ",\"fork_tick\":0", "")) {
            String history = """
                    {"format_version":1,"run_id":1,"start_time":""}
                    {"client":0,"url":"","invocation_nanos":5,"response_nanos":9,"response":\
                    {"type":"status","state":"RUNNING","reason":"","committed_tick":0,"final_tick":2%s}}
                    {"client":0,"url":"","invocation_nanos":10,"response_nanos":11,"response":\
                    {"type":"ticks","from_tick":0,"to_tick":0,"ticks":[%s]}}
                    """.formatted(forkTick, tick);
            assertEquals(
                    forkTick.endsWith("-1") ? 1 : 0,
                    executeCheck("--history", writeInput(history), "--reference", reference),
                    output::toString);
        }
    }

    @Test
    void refusesInvalidHistory() throws IOException {
        String header = "{\"format_version\":1,\"run_id\":1,\"start_time\":\"\"}\n";
        String operation = """
                {"client":0,"url":"","invocation_nanos":5,"response_nanos":9,"response":\
                {"type":"status","state":"RUNNING","reason":"","committed_tick":1,"final_tick":2}}
                """;
        assertEquals(0, executeCheck("--history", writeInput(header + operation)));
        assertRefused(":1:", "--history", writeInput(""));
        assertRefused("format_version", "--history", writeInput(header.replace("version\":1", "version\":2")));
        assertRefused("no status", "--history", writeInput(header));
        assertRefused(":2:", "--history", writeInput(header + "{\"client\n" + operation));
        assertRefused(":3:", "--history", writeInput(header + operation + operation.replace(":9", ":8")));
        assertRefused(
                "committed_tick", "--history", writeInput(header + operation.replace("\"committed_tick\":1,", "")));
    }

    @Test
    void refusesInvalidOptions() throws IOException {
        assertRefused("RUN");
        assertRefused("--clients", 1, "--clients", 0);
        assertRefused("--stall-timeout", 1, "--stall-timeout", -1);
        assertRefused(":1:", "--reference", writeInput("id,value\n"));
        assertRefused("no tick", "--reference", writeInput("tick,digest\n"));
        assertRefused(":2: expected tick 0", "--reference", writeInput("tick,digest\n1,0000000000000000\n"));
    }

    private Path writeInput(String content) throws IOException {
        return Files.writeString(directory.resolve("input"), content);
    }

    private void assertRefused(String expectedMessage, Object... arguments) {
        assertEquals(2, executeCheck(arguments), output::toString);
        assertTrue(output.toString().contains(expectedMessage), output::toString);
    }

    private int executeCheck(Object... arguments) {
        output.getBuffer().setLength(0);
        var writer = new PrintWriter(output);
        return Main.createCommandLine("check")
                .setOut(writer)
                .setErr(writer)
                .execute(Stream.concat(
                                Stream.of("check"), Arrays.stream(arguments).map(String::valueOf))
                        .toArray(String[]::new));
    }

    /** Starts a coordinator whose responses are {@code lagTicks} behind. Each status request commits one tick. */
    private String startCoordinator(int lagTicks) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                byte[] body = ApiJson.MAPPER.writeValueAsBytes(
                        createBody(exchange.getRequestURI().toString(), lagTicks));
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
        servers.add(server);
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private Object createBody(String uri, int lagTicks) {
        if (uri.endsWith("/runs/1")) {
            int tick = committedTick.updateAndGet(value -> Math.min(FINAL_TICK, value + 1)) - lagTicks;
            return new RunStatus(
                    1,
                    tick == FINAL_TICK ? RunState.COMPLETED : RunState.RUNNING,
                    "",
                    tick,
                    -1,
                    FINAL_TICK,
                    "",
                    "",
                    "",
                    1,
                    3,
                    -1,
                    "",
                    -1,
                    -1,
                    "",
                    "",
                    "normal",
                    -1,
                    "",
                    List.of(),
                    List.of(),
                    "");
        }
        Matcher range = TICK_RANGE.matcher(uri);
        if (!range.find()) {
            return List.of();
        }
        int lastTick = Math.min(Integer.parseInt(range.group(2)), committedTick.get() - lagTicks);
        return IntStream.rangeClosed(Integer.parseInt(range.group(1)), lastTick)
                .mapToObj(HistoryCheckerTest::createTick)
                .toList();
    }
}
