package io.tickgraph.protocol.archive;

import io.tickgraph.protocol.Message;
import io.tickgraph.storage.BlobRef;

/** The messages by which a coordinator has workers copy blobs to and from an archive. Any may be lost or repeated. */
public sealed interface ArchiveMessage extends Message {
    /**
     * Copies {@code blob} to or from the file {@code fileName} of the archive at {@code url}, for as long as the request is
     * repeated. The worker answers each repetition, and the end of the transfer, with a {@link Status}.
     */
    record Transfer(long transferId, String url, String fileName, BlobRef blob, boolean isUpload)
            implements ArchiveMessage {}

    /** {@code error} is empty unless the transfer has failed. */
    record Status(long transferId, State state, String error) implements ArchiveMessage {}

    /** How far a transfer is. */
    enum State {
        RUNNING,
        DONE,
        FAILED,
        /** It has failed because the archive or its URL is invalid. */
        REFUSED
    }
}
