package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tickgraph.server.config.PortBlock;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A MinIO server on loopback, behind an {@link HttpFaultProxy}. It directs this JVM's S3 client to the proxy. */
final class S3Server implements AutoCloseable {
    static final String BUCKET = "archives";
    static final String ACCESS_KEY = "TESTACCESSKEY0123456";
    static final String SECRET_KEY = "test-secret-key-0123456789";

    private static final String REGION = "us-east-1";
    private static final Path PROGRAM = Cli.REPOSITORY.resolve("build/s3-server/bin/minio");

    private final PortBlock ports = PortBlock.reserveBlock();
    private final Path absentFile;
    private final Process process;
    private final HttpFaultProxy proxy;
    private final S3Client client;
    private final Thread shutdownHook;

    static void assumeInstalled() {
        assumeTrue(Files.isExecutable(PROGRAM), "bin/test installs " + PROGRAM);
    }

    S3Server(Path directory) throws Exception {
        int port = ports.getFirstPort();
        absentFile = directory.resolve("absent");
        var builder = new ProcessBuilder(
                        PROGRAM.toString(),
                        "server",
                        "--address=127.0.0.1:" + port,
                        "--certs-dir=" + directory.resolve("certs"),
                        directory.resolve("data").toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("minio.log").toFile());
        builder.environment().clear();
        builder.environment()
                .putAll(Map.of(
                        "HOME",
                        directory.toString(),
                        "MINIO_ROOT_USER",
                        ACCESS_KEY,
                        "MINIO_ROOT_PASSWORD",
                        SECRET_KEY,
                        "MINIO_BROWSER",
                        "off",
                        "MINIO_UPDATE",
                        "off"));
        process = builder.start();
        shutdownHook = new Thread(process::destroyForcibly);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        proxy = new HttpFaultProxy(port);
        Map.of(
                        "aws.accessKeyId",
                        ACCESS_KEY,
                        "aws.secretAccessKey",
                        SECRET_KEY,
                        "aws.region",
                        REGION,
                        "aws.endpointUrlS3",
                        proxy.getUrl(),
                        "aws.disableEc2Metadata",
                        "true",
                        "aws.configFile",
                        absentFile.toString(),
                        "aws.sharedCredentialsFile",
                        absentFile.toString())
                .forEach(System::setProperty);
        client = S3Client.builder()
                .endpointOverride(URI.create("http://127.0.0.1:" + port))
                .region(Region.of(REGION))
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
                .build();
        Polling.waitUntil("the S3 server", this::tryCreateBucket);
    }

    private boolean tryCreateBucket() {
        assertTrue(process.isAlive(), "The S3 server has exited");
        try {
            if (client.listBuckets().buckets().isEmpty()) {
                client.createBucket(request -> request.bucket(BUCKET));
            }
            return true;
        } catch (SdkException starting) {
            return false;
        }
    }

    HttpFaultProxy getProxy() {
        return proxy;
    }

    /** Returns a client that bypasses the proxy. */
    S3Client getClient() {
        return client;
    }

    /** Returns the variables with which a process uses this server, and contacts no other address. */
    Map<String, String> getEnvironment() {
        return Map.of(
                "AWS_ACCESS_KEY_ID",
                ACCESS_KEY,
                "AWS_SECRET_ACCESS_KEY",
                SECRET_KEY,
                "AWS_REGION",
                REGION,
                "AWS_ENDPOINT_URL",
                proxy.getUrl(),
                "AWS_EC2_METADATA_DISABLED",
                "true",
                "AWS_CONFIG_FILE",
                absentFile.toString(),
                "AWS_SHARED_CREDENTIALS_FILE",
                absentFile.toString());
    }

    @Override
    public void close() throws IOException {
        client.close();
        proxy.close();
        process.destroyForcibly().onExit().join();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        ports.close();
    }
}
