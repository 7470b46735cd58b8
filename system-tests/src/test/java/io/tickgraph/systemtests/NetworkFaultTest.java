package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Each worker listens behind a proxy, so every connection between two workers passes through one. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "The proxies need several loopback addresses")
class NetworkFaultTest extends SystemTestBase {
    @Test
    void survivesConnectionResetsAndPartialPartition() throws Exception {
        cluster.createCluster(1, 1);
        cluster.killProcesses(cluster.listWorkers());
        try (TcpProxy first = startProxiedWorker("first");
                TcpProxy second = startProxiedWorker("second");
                TcpProxy third = startProxiedWorker("third")) {
            List<TcpProxy> proxies = List.of(first, second, third);
            TestRun run = submitRun(createAuditWorkload());
            for (int resetCount = 0; resetCount < 10; resetCount++) {
                run.waitForProgress();
                assertTrue(proxies.stream().anyMatch(TcpProxy::hasConnections));
                for (TcpProxy proxy : proxies) {
                    proxy.resetConnections(false);
                }
            }

            // These two cannot connect to each other, but both still connect to the third and to the coordinator.
            first.resetConnections(true);
            second.resetConnections(true);
            Polling.waitUntil(
                    "the isolation of a worker",
                    () -> cluster.readLog("coordinator-1").contains("cannot exchange messages"));
            run.waitForCommits(20);

            first.resetConnections(false);
            second.resetConnections(false);
            run.waitForShards("three replicas", shard -> shard.replicas().size() == 3);
            assertRunContinues(run);
        }
    }

    private TcpProxy startProxiedWorker(String name) throws Exception {
        var proxy = new TcpProxy();
        cli.startCommand(
                "worker",
                "--config",
                "cluster",
                "--data-directory",
                createPath(name),
                "--name",
                name,
                "--machine",
                name,
                "--threads",
                2,
                "--host",
                TcpProxy.LISTEN_HOST,
                "--bind",
                TcpProxy.TARGET_HOST,
                "--port",
                proxy.getPort());
        cluster.waitUntilLive(name);
        return proxy;
    }
}
