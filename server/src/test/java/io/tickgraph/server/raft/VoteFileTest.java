package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoteFileTest {
    @Test
    void votersRestartAfterFailedWritesEmptiedTheirVoteFiles(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.createRunning(directory, 4)) {
            String[] names = cluster.getVoterNames();
            cluster.commitValues(names[0], 5);
            cluster.assertAllValuesPresent(names);
            cluster.stop(names);
            for (String name : names) {
                List<Path> files = cluster.findFiles(name, "raft-meta").stream()
                        .filter(file -> file.endsWith("raft-meta"))
                        .toList();
                assertEquals(1, files.size());
                Files.delete(files.getFirst());
                Files.createFile(files.getFirst());
            }

            cluster.start(names);

            cluster.commitValues(names[0], 1);
            cluster.assertAllValuesPresent(names);
        }
    }
}
