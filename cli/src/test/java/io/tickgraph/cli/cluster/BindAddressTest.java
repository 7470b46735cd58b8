package io.tickgraph.cli.cluster;

import io.tickgraph.cli.run.CommandRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BindAddressTest {
    @Test
    void refusesHostNameThatResolvesToLoopback(@TempDir Path directory) throws Exception {
        Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n127.0.1.1 host1.invalid\n");
        var cli = new CommandRunner(directory, Map.of("JDK_JAVA_OPTIONS", "-Djdk.net.hosts.file=hosts"));
        cli.assertSuccess("cluster init --directory lab --coordinators host1.invalid");
        for (String role : new String[] {"coordinator", "worker"}) {
            cli.assertFailure(2, "pass --bind", role + " --config lab --data-directory " + role);
        }
        cli.assertFailure(
                2, "would not reach --bind", "coordinator --config lab --data-directory coordinator --bind 192.0.2.1");
    }
}
