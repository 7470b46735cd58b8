package io.tickgraph.server.http;

import io.javalin.http.ContentTooLargeResponse;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.javalin.http.LengthRequiredResponse;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.access.Access;
import io.tickgraph.server.access.ApiRoutes;
import io.tickgraph.server.api.BlobList;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;

/** Upload and download of blobs. */
final class BlobRoutes {
    private static final long MAX_BLOB_BYTES = 64L << 30;

    private static final int MAX_QUERY_BLOB_COUNT = 65_536;
    private static final int COPY_BUFFER_BYTES = 256 << 10;

    private final ClusterBlobs blobs;

    BlobRoutes(ClusterBlobs blobs) {
        this.blobs = blobs;
    }

    void registerRoutes(ApiRoutes routes) {
        routes.post("/api/v1/blobs/missing", Access.READ, this::listMissingBlobs);
        routes.put("/api/v1/blobs/{sha256}", Access.WRITE, this::uploadBlob);
        routes.get("/api/v1/blobs/{sha256}", Access.READ, this::downloadBlob);
    }

    private void listMissingBlobs(Context context) throws IOException {
        List<BlobRef> queried = Requests.parseBody(context, BlobList.class).blobs();
        if (queried.size() > MAX_QUERY_BLOB_COUNT) {
            throw new ContentTooLargeResponse(
                    "blobs has " + queried.size() + " elements, the limit is " + MAX_QUERY_BLOB_COUNT);
        }
        context.json(new BlobList(blobs.findMissing(queried)));
    }

    private void uploadBlob(Context context) throws IOException {
        long sizeBytes = context.req().getContentLengthLong();
        if (sizeBytes < 0) {
            throw new LengthRequiredResponse("An upload requires the Content-Length header");
        }
        if (sizeBytes > MAX_BLOB_BYTES) {
            throw new ContentTooLargeResponse("The blob has " + sizeBytes + " bytes, the limit is " + MAX_BLOB_BYTES);
        }
        BlobRef blob = parseBlob(context, sizeBytes);
        blobs.getGateway().storeBlob(blob, context.bodyInputStream());
        String listKey = context.queryParam("list");
        if (listKey != null) {
            blobs.getGateway()
                    .startReplication(
                            blob,
                            listKey,
                            Requests.clampToInt(Requests.parseLong("index", context.queryParam("index"))),
                            Requests.clampToInt(Requests.parseLong("count", context.queryParam("count"))));
        }
        context.status(HttpStatus.NO_CONTENT);
    }

    private void downloadBlob(Context context) throws IOException {
        BlobRef blob = parseBlob(context, Requests.parseLong("size_bytes", context.queryParam("size_bytes")));
        try (MappedFile file = blobs.openBlob(blob)) {
            context.contentType(ContentType.APPLICATION_OCTET_STREAM).res().setContentLengthLong(blob.sizeBytes());
            OutputStream output = context.res().getOutputStream();
            byte[] buffer = new byte[(int) Math.min(COPY_BUFFER_BYTES, blob.sizeBytes())];
            for (long offset = 0; offset < blob.sizeBytes(); offset += buffer.length) {
                int length = (int) Math.min(buffer.length, blob.sizeBytes() - offset);
                MemorySegment.copy(file.getSegment(), ValueLayout.JAVA_BYTE, offset, buffer, 0, length);
                output.write(buffer, 0, length);
            }
        }
    }

    private static BlobRef parseBlob(Context context, long sizeBytes) {
        try {
            return new BlobRef(context.pathParam("sha256"), sizeBytes);
        } catch (IllegalArgumentException exception) {
            throw new InvalidInputException(String.valueOf(exception.getMessage()), exception);
        }
    }
}
