package io.tickgraph.server.archive.store;

import io.tickgraph.api.InvalidInputException;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * The objects under {@code prefix}, which is empty or ends with a slash. The SDK reads the credentials, the region and the endpoint
 * from this process's environment, and retries failed requests.
 */
record S3Store(S3Client client, String bucket, String prefix) implements ObjectStore {
    /** A part is on the heap while it is sent. */
    private static final int MIN_PART_BYTES = 8 << 20;

    private static final int MAX_PART_COUNT = 10_000;

    private static final Set<Integer> REFUSAL_STATUSES = Set.of(301, 401, 403, 404);

    /** The object exists, or another request is creating it. */
    private static final Set<Integer> CONFLICT_STATUSES = Set.of(409, 412);

    private static @Nullable S3Client sharedClient;

    /** {@code location} is {@code BUCKET} or {@code BUCKET/PREFIX}. */
    static ObjectStore openStore(String location) {
        String[] parts = (location + "/").split("/", 2);
        return new S3Store(getClient(), parts[0], parts[1]);
    }

    /** Other servers than Amazon's need path-style URLs, and many lack trailing checksums. Content-MD5 protects the uploads instead. */
    private static synchronized S3Client getClient() {
        if (sharedClient == null) {
            try {
                sharedClient = S3Client.builder()
                        .httpClientBuilder(UrlConnectionHttpClient.builder())
                        .serviceConfiguration(
                                options -> options.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
                        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                        .build();
            } catch (SdkException exception) {
                throw new InvalidInputException("Cannot configure the S3 client: " + exception.getMessage(), exception);
            }
        }
        return sharedClient;
    }

    @Override
    public Map<String, Long> listFiles(String directory) throws IOException {
        String start = directory.isEmpty() ? prefix : prefix + directory + "/";
        var sizesByName = new HashMap<String, Long>();
        try {
            for (ListObjectsV2Response page : client.listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(start).delimiter("/"))) {
                page.contents()
                        .forEach(object -> sizesByName.put(object.key().substring(start.length()), object.size()));
                page.commonPrefixes()
                        .forEach(entry -> sizesByName.put(
                                entry.prefix()
                                        .substring(
                                                start.length(), entry.prefix().length() - 1),
                                0L));
            }
        } catch (SdkException exception) {
            throw translateFailure("list", directory, exception);
        }
        sizesByName.remove(""); // The marker by which some tools represent a directory.
        return sizesByName;
    }

    @Override
    public InputStream openFile(String name) throws IOException {
        try {
            return client.getObject(request -> request.bucket(bucket).key(prefix + name));
        } catch (NoSuchKeyException exception) {
            throw new NoSuchFileException(formatUrl(name));
        } catch (SdkException exception) {
            throw translateFailure("read", name, exception);
        }
    }

    @Override
    public void createDirectory(String directory) {
        // A bucket has no directories.
    }

    @Override
    public void writeFile(String name, InputStream content, long sizeBytes) throws IOException {
        try {
            if (sizeBytes > MIN_PART_BYTES) {
                uploadParts(prefix + name, content, sizeBytes);
            } else {
                putObject(name, content.readAllBytes(), null);
            }
        } catch (SdkException exception) {
            throw translateFailure("write", name, exception);
        }
    }

    private void putObject(String name, byte[] content, @Nullable String ifNoneMatch) {
        client.putObject(
                request -> request.bucket(bucket)
                        .key(prefix + name)
                        .contentMD5(computeMd5(content))
                        .ifNoneMatch(ifNoneMatch),
                createBody(content));
    }

    private void uploadParts(String key, InputStream content, long sizeBytes) throws IOException {
        int partBytes = Math.toIntExact(Math.max(MIN_PART_BYTES, Math.ceilDiv(sizeBytes, MAX_PART_COUNT)));
        String uploadId = client.createMultipartUpload(
                        request -> request.bucket(bucket).key(key))
                .uploadId();
        try {
            var parts = new ArrayList<CompletedPart>();
            for (long offset = 0; offset < sizeBytes; offset += partBytes) {
                var part = new byte[(int) Math.min(partBytes, sizeBytes - offset)];
                new DataInputStream(content).readFully(part);
                int partNumber = parts.size() + 1;
                String tag = client.uploadPart(
                                request -> request.bucket(bucket)
                                        .key(key)
                                        .uploadId(uploadId)
                                        .partNumber(partNumber)
                                        .contentMD5(computeMd5(part)),
                                createBody(part))
                        .eTag();
                parts.add(
                        CompletedPart.builder().partNumber(partNumber).eTag(tag).build());
            }
            client.completeMultipartUpload(request ->
                    request.bucket(bucket).key(key).uploadId(uploadId).multipartUpload(upload -> upload.parts(parts)));
        } catch (IOException | RuntimeException failure) {
            try {
                client.abortMultipartUpload(
                        request -> request.bucket(bucket).key(key).uploadId(uploadId));
            } catch (SdkException abortFailure) {
                failure.addSuppressed(abortFailure);
            }
            throw failure;
        }
    }

    @Override
    public boolean createFile(String name, byte[] content) throws IOException {
        try {
            putObject(name, content, "*");
            return true;
        } catch (SdkException exception) {
            if (exception instanceof S3Exception response && CONFLICT_STATUSES.contains(response.statusCode())) {
                return false;
            }
            throw translateFailure("write", name, exception);
        }
    }

    /** A request for several objects needs a checksum of a kind that not every server has. */
    @Override
    public void deleteFiles(List<String> names) throws IOException {
        for (String name : names) {
            try {
                client.deleteObject(request -> request.bucket(bucket).key(prefix + name));
            } catch (SdkException exception) {
                throw translateFailure("delete", name, exception);
            }
        }
    }

    private static RequestBody createBody(byte[] content) {
        return RequestBody.fromContentProvider(
                ContentStreamProvider.fromByteArrayUnsafe(content), content.length, "application/octet-stream");
    }

    private static String computeMd5(byte[] content) {
        return Base64.getEncoder().encodeToString(DigestUtils.md5(content));
    }

    private String formatUrl(String name) {
        return "s3://" + bucket + "/" + prefix + name;
    }

    /** Of a server's response, only the status and the error code are shown, since its text may quote the access key. */
    private IOException translateFailure(String operation, String name, SdkException cause) {
        String message = "Cannot " + operation + " " + formatUrl(name) + ": ";
        if (!(cause instanceof S3Exception response)) {
            return new IOException(message + cause.getMessage());
        }
        message += "HTTP status " + response.statusCode() + ", "
                + response.awsErrorDetails().errorCode();
        if (REFUSAL_STATUSES.contains(response.statusCode())) {
            throw new InvalidInputException(message);
        }
        return new IOException(message);
    }
}
