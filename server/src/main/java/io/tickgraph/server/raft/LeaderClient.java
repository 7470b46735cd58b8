package io.tickgraph.server.raft;

import io.tickgraph.server.config.HostAndPort;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Sends requests to the leader. A request to a silent leader is repeated as soon as another voter leads. */
final class LeaderClient {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final PeerCaller caller;
    private final PeerDirectory peers;
    private final ExecutorService executor;

    interface ReplyHandler<R> {
        void handleReply(HostAndPort leaderAddress, R reply) throws IOException;
    }

    LeaderClient(PeerCaller caller, PeerDirectory peers, ExecutorService executor) {
        this.caller = caller;
        this.peers = peers;
        this.executor = executor;
    }

    /**
     * Retries until {@code timeout}, then throws the last failure.
     *
     * @param request called for each attempt
     * @param onReply runs for each reply, also for one that arrives after the timeout
     */
    <R extends PeerReply> R call(
            Supplier<PeerRequest.LeaderRequest> request, Class<R> replyType, Duration timeout, ReplyHandler<R> onReply)
            throws IOException, InterruptedException {
        Deadline deadline = Deadline.after(timeout);
        var lastFailure = new IOException("No leader answered in " + timeout.toMillis() + " ms");
        while (!deadline.isExpired()) {
            Optional<PeerDirectory.Leader> leader = peers.findLeader();
            if (leader.isPresent()) {
                Future<R> attempt = executor.submit(() -> {
                    R reply = caller.call(leader.get().address(), request.get(), replyType);
                    onReply.handleReply(leader.get().address(), reply);
                    return reply;
                });
                try {
                    Optional<R> reply = waitForReply(attempt, leader.get(), deadline);
                    if (reply.isPresent()) {
                        return reply.get();
                    }
                } catch (ExecutionException exception) {
                    lastFailure =
                            exception.getCause() instanceof IOException cause ? cause : new IOException(exception);
                }
            }
            peers.waitForOtherLeader(leader, POLL_INTERVAL);
        }
        throw lastFailure;
    }

    private <R> Optional<R> waitForReply(Future<R> attempt, PeerDirectory.Leader leader, Deadline deadline)
            throws ExecutionException, InterruptedException {
        while (!deadline.isExpired() && peers.findLeader().orElse(leader).equals(leader)) {
            try {
                return Optional.of(attempt.get(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
            } catch (TimeoutException exception) {
                peers.startProbes();
            }
        }
        return Optional.empty();
    }
}
