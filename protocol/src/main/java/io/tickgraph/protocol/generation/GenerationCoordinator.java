package io.tickgraph.protocol.generation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.LiveNodes;
import io.tickgraph.protocol.blob.BlobCatalog;
import java.util.HashMap;
import java.util.Map;

/** Runs a {@link GenerationJob} for as long as a client asks for its progress. */
public final class GenerationCoordinator {
    private static final long POLL_INTERVAL_NANOS = 250 * MILLISECOND_NANOS;
    private static final long LEASE_NANOS = 5 * SECOND_NANOS;

    private final Environment environment;
    private final LiveNodes nodes;
    private final BlobCatalog catalog;
    private final Map<GeneratorSpec, Lease> leases = new HashMap<>();

    private static final class Lease {
        final GenerationJob job;
        long expiryNanos;

        Lease(GenerationJob job) {
            this.job = job;
        }
    }

    public GenerationCoordinator(Environment environment, LiveNodes nodes, BlobCatalog catalog) {
        this.environment = environment;
        this.nodes = nodes;
        this.catalog = catalog;
    }

    /** Starts or continues the generation of {@code spec}. A job ends once its failure has been returned. */
    public GenerationProgress requestGraph(GeneratorSpec spec) {
        Lease lease = leases.computeIfAbsent(spec, _ -> {
            var created = new Lease(new GenerationJob(environment, nodes, catalog, spec));
            environment.schedule(0, () -> pollJob(spec, created));
            return created;
        });
        GenerationProgress progress = lease.job.getProgress();
        lease.expiryNanos = environment.getNanos() + (progress.failures().isEmpty() ? LEASE_NANOS : 0);
        return progress;
    }

    public void handleStatus(GenerationMessage.Status status) {
        Lease lease = leases.get(status.spec());
        if (lease != null) {
            lease.job.handleStatus(status);
        }
    }

    private void pollJob(GeneratorSpec spec, Lease lease) {
        if (environment.getNanos() - lease.expiryNanos >= 0) {
            leases.remove(spec);
        } else {
            lease.job.pollWorkers();
            environment.schedule(POLL_INTERVAL_NANOS, () -> pollJob(spec, lease));
        }
    }
}
