package io.tickgraph.systemtests;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Forwards HTTP/1.1 connections to a loopback port, and applies a fault to selected requests. Clients must not pipeline. */
final class HttpFaultProxy implements AutoCloseable {
    private static final Pattern REQUEST_LINE = Pattern.compile("(GET|PUT|POST|DELETE) \\S+(?= HTTP/1\\.1\r\n)");
    private static final int MAX_LINE_BYTES = 4096;

    private final ServerSocket listener = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
    private final int targetPort;
    private final List<Rule> rules = new CopyOnWriteArrayList<>();
    private final Queue<String> requests = new ConcurrentLinkedQueue<>();

    enum Fault {
        /** Closes the connection before the server gets the request. */
        RESET,
        /** Answers with status 503 instead of the server. */
        UNAVAILABLE,
        /** Withholds the request from the server. */
        HOLD_REQUEST,
        /** Withholds the server's response. */
        HOLD_RESPONSE
    }

    private record Rule(Pattern request, Fault fault, CompletableFuture<String> applied) {}

    HttpFaultProxy(int targetPort) throws IOException {
        this.targetPort = targetPort;
        Thread.ofPlatform().daemon().start(this::acceptConnections);
    }

    String getUrl() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    /** Applies {@code fault} to the next request whose method and path match {@code pattern}. The result completes then, unless it is cancelled. */
    CompletableFuture<String> injectFault(String pattern, Fault fault) {
        var rule = new Rule(Pattern.compile(pattern), fault, new CompletableFuture<>());
        rules.add(rule);
        return rule.applied();
    }

    /** Returns the method and the path of each request so far that matches {@code pattern}. */
    List<String> listRequests(String pattern) {
        return requests.stream()
                .filter(Pattern.compile(pattern).asMatchPredicate())
                .toList();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                Thread.ofPlatform().daemon().start(() -> forwardRequests(client));
            }
        } catch (IOException listenerClosed) {
            // The proxy was closed.
        }
    }

    private void forwardRequests(Socket client) {
        try (client;
                var server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            client.setTcpNoDelay(true);
            server.setTcpNoDelay(true);
            var responseRule = new AtomicReference<@Nullable Rule>();
            Thread.ofPlatform().daemon().start(() -> forwardResponses(server, client, responseRule));
            var buffer = new byte[1 << 16];
            InputStream input = client.getInputStream();
            for (int length = input.read(buffer); length > 0; length = input.read(buffer)) {
                Rule rule =
                        takeRule(new String(buffer, 0, Math.min(length, MAX_LINE_BYTES), StandardCharsets.ISO_8859_1));
                if (rule != null && rule.fault() != Fault.HOLD_RESPONSE) {
                    refuseRequest(client, rule);
                    return;
                } else if (rule != null) {
                    responseRule.set(rule);
                }
                server.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException connectionClosed) {
            // The other side sees a closed connection.
        }
    }

    private @Nullable Rule takeRule(String chunk) {
        Matcher line = REQUEST_LINE.matcher(chunk);
        if (!line.lookingAt()) {
            return null;
        }
        requests.add(line.group());
        rules.removeIf(rule -> rule.applied().isCancelled());
        for (Rule rule : List.copyOf(rules)) {
            if (rule.request().matcher(line.group()).matches() && rules.remove(rule)) {
                return rule;
            }
        }
        return null;
    }

    private static void refuseRequest(Socket client, Rule rule) throws IOException {
        rule.applied().complete(rule.request().pattern());
        if (rule.fault() == Fault.UNAVAILABLE) {
            client.getOutputStream()
                    .write("HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
                            .getBytes(StandardCharsets.US_ASCII));
            client.shutdownOutput();
        }
        if (rule.fault() != Fault.RESET) {
            client.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
    }

    private static void forwardResponses(Socket server, Socket client, AtomicReference<@Nullable Rule> responseRule) {
        try (client) {
            var buffer = new byte[1 << 16];
            InputStream input = server.getInputStream();
            for (int length = input.read(buffer); length > 0; length = input.read(buffer)) {
                Rule rule = responseRule.get();
                boolean isInterim =
                        new String(buffer, 0, length, StandardCharsets.ISO_8859_1).startsWith("HTTP/1.1 100");
                if (rule == null || isInterim) {
                    client.getOutputStream().write(buffer, 0, length);
                } else {
                    rule.applied().complete(rule.request().pattern());
                }
            }
        } catch (IOException connectionClosed) {
            // The other side sees a closed connection.
        }
    }
}
