package io.tickgraph.storage;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskQuotaTest {
    private static final long MIB = 1 << 20;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largeDirectoryLeavesSpaceForSmallOnes(boolean hasQuota) throws IOException {
        var quota = new DiskQuota(hasQuota ? 170 * MIB : Long.MAX_VALUE);
        quota.updateFreeBytes(hasQuota ? Long.MAX_VALUE : 170 * MIB);
        quota.addFile(Path.of("runs/1/checkpoint-0"), 100 * MIB);
        DiskQuota.Account largeLog = quota.addFile(Path.of("runs/1/log-0"), 0);
        largeLog.reserveBytes(60 * MIB);
        assertThrows(IOException.class, () -> largeLog.reserveBytes(1));
        quota.addFile(Path.of("runs/2/log-0"), 0).reserveBytes(10 * MIB);

        quota.removeFile(Path.of("runs/1/checkpoint-0"));
        largeLog.reserveBytes(80 * MIB);
    }
}
