package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.storage.RecordCodec;
import io.tickgraph.storage.StoredTag;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;

/** Pins the tags that release 0.1.0 wrote, which are the CRC32C of the names in that release. */
class StoredTagsTest {
    @Test
    void commandsKeepTheirTags() {
        assertTag(0xe079ed3a, Command.RegisterGraph.class);
        assertTag(0xd2aa52f5, Command.Fenced.class);
        assertTag(0x151fd1a7, Command.DeleteGraph.class);
        assertTag(0x163f892e, Command.SubmitRun.class);
        assertTag(0x0bcf9545, Command.SetPaused.class);
        assertTag(0x1eef41fb, Command.CancelRun.class);
        assertTag(0xdddf0489, Command.DeleteRun.class);
        assertTag(0x5100f9ab, Command.Recompute.class);
        assertTag(0xdbb56c19, Command.DropSnapshot.class);
        assertTag(0xb3f21195, Command.StoreHistory.class);
        assertTag(0x4ae125b7, Command.RestoreHistory.class);
        assertTag(0x43561d72, Command.SetDrained.class);
        assertTag(0xca45130d, Command.AdmitRun.class);
        assertTag(0x8e2ac289, Command.AssignRun.class);
        assertTag(0x4c657dc4, Command.UpdateRun.class);
    }

    @Test
    void runChangesKeepTheirTags() {
        assertTag(0x4a39ddc3, RunChange.Commit.class);
        assertTag(0xab3af64a, RunChange.SetLayout.class);
        assertTag(0x488ea92e, RunChange.AddEvents.class);
        assertTag(0xb4b98deb, RunChange.SetStall.class);
        assertTag(0x4740bd1e, RunChange.AddSnapshot.class);
        assertTag(0x753a8ffc, RunChange.SealOutputs.class);
        assertTag(0xd356fa00, RunChange.ReportFault.class);
        assertTag(0x7e855869, RunChange.Fail.class);
        assertTag(0xe9d8f933, RunChange.Complete.class);
        assertTag(0xf8f85098, RunChange.Retire.class);
    }

    @Test
    void enumConstantsKeepTheirTags() {
        assertTag(0xa4f9f04b, RunEvent.Type.TAKEOVER);
        assertTag(0x4ba1a79e, RunEvent.Type.REPLAY);
        assertTag(0x02cce1c3, RunEvent.Type.MIGRATION);
        assertTag(0x8705d59c, RunEvent.Type.PAUSE);
        assertTag(0x4ab2554d, RunEvent.Type.RESUME);
        assertTag(0xafb7878c, RunEvent.Type.CORRUPTION);
        assertTag(0xecea3d8c, RunEvent.Type.DIVERGENCE);
        assertTag(0xb3721cb0, RunState.QUEUED);
        assertTag(0x21e7d685, RunState.RUNNING);
        assertTag(0x0bf0efe0, RunState.PAUSED);
        assertTag(0xf4ee1868, RunState.COMPLETED);
        assertTag(0xfa848c64, RunState.FAILED);
        assertTag(0xd7810401, RunState.CANCELLED);
        assertTag(0x6233136b, Stall.Resource.REPLICA);
        assertTag(0xaa702864, Stall.Resource.INPUT);
        assertTag(0x35a9a3e9, Stall.Resource.MEMORY);
        assertTag(0xee51202a, Stall.Resource.DISK);
        assertTag(0xa4c0deb8, Stall.Resource.MACHINE);
        assertTag(0x79c19e0b, Stall.Resource.COMMIT_LOG);
        assertTag(0x4e1d73b5, Stall.Resource.HEAP);
        assertTag(0x8024f248, Submission.Goal.SNAPSHOT);
        assertTag(0xe3f7d70a, Submission.Goal.RECOVERY);
        assertTag(0x5b0df828, Submission.Goal.OUTPUTS);
    }

    private static void assertTag(int expectedTag, Class<? extends Record> type) {
        assertEquals(expectedTag, type.getAnnotation(StoredTag.class).value(), type.getName());
    }

    private static <E extends Enum<E>> void assertTag(int expectedTag, E constant) {
        byte[] encoded =
                RecordCodec.createForStorage(constant.getDeclaringClass()).encode(constant);
        assertEquals(
                expectedTag,
                ByteBuffer.wrap(encoded).order(ByteOrder.LITTLE_ENDIAN).getInt(),
                constant.name());
    }
}
