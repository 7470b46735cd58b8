package io.tickgraph.server.api;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Objects;

/** A list of blobs in a request or response. */
public record BlobList(List<BlobRef> blobs) {
    public BlobList {
        if (blobs == null || blobs.stream().anyMatch(Objects::isNull)) {
            throw new InvalidInputException("blobs must be an array of objects with sha256 and size_bytes");
        }
    }
}
