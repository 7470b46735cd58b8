package io.tickgraph.cli.client;

import io.tickgraph.protocol.state.Priority;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.PriorityRequest;
import io.tickgraph.server.api.Readiness;
import io.tickgraph.server.api.SweepRequest;
import io.tickgraph.server.api.SweepStatus;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.Map;

/** The requests about sweeps whose members are tasks. Its methods behave like those of {@link ClusterClient}. */
public record SweepClient(ClusterClient client) {
    private static final String SWEEPS_PATH = "/api/v1/sweeps";

    /** Returns a value for {@link SweepRequest#session}. */
    public long openSession() throws IOException {
        return client.getJson("/health/ready", Readiness.class).sequence();
    }

    public SweepStatus submitTasks(SweepRequest request) throws IOException {
        return postJson(SWEEPS_PATH, request);
    }

    /** A coordinator of release 0.3.0 has none, and lacks the route. */
    public List<SweepStatus> listSweeps() throws IOException {
        try {
            return List.of(client.getJson(SWEEPS_PATH, SweepStatus[].class));
        } catch (NotFoundException _) {
            return List.of();
        }
    }

    /** The status lists the tasks that have changed after {@code changedAfterSequence}. */
    public SweepStatus getSweep(long sweepId, long changedAfterSequence) throws IOException {
        return client.getJson(
                SWEEPS_PATH + "/" + sweepId + "?changed_after=" + changedAfterSequence, SweepStatus.class);
    }

    public SweepStatus cancelSweep(long sweepId) throws IOException {
        return postJson(getChangePath(sweepId, "/cancel"), Map.of());
    }

    public SweepStatus setPriority(long sweepId, Priority priority) throws IOException {
        return postJson(getChangePath(sweepId, "/priority"), new PriorityRequest(priority.formatName()));
    }

    public void deleteSweep(long sweepId) throws IOException {
        client.sendFenced("DELETE", getChangePath(sweepId, ""), BodyPublishers.noBody());
    }

    private SweepStatus postJson(String path, Object body) throws IOException {
        return Endpoint.parseJson(
                client.sendFenced("POST", path, BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(body))),
                SweepStatus.class);
    }

    private static String getChangePath(long sweepId, String suffix) {
        return SWEEPS_PATH + "/" + sweepId + suffix + "?" + ClusterClient.USER_PARAMETER;
    }
}
