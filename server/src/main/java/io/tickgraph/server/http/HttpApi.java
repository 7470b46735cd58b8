package io.tickgraph.server.http;

import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.json.JavalinJackson;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.Engine;
import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.server.access.ApiRoutes;
import io.tickgraph.server.access.Authenticator;
import io.tickgraph.server.api.ApiError;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.archive.ArchiveScheduler;
import io.tickgraph.server.archive.Restoration;
import io.tickgraph.server.archive.TransferChannel;
import io.tickgraph.server.security.ClusterCredentials;
import io.tickgraph.server.security.Tls;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.LocalConnector;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP server of a coordinator: listener, routes and error responses. See docs/http-api.md. */
public final class HttpApi implements AutoCloseable {
    static final int MAX_JSON_BODY_BYTES = 64 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(HttpApi.class);

    private final Javalin server;
    private final ArchiveScheduler archiveScheduler;

    /** The listener's settings. A {@code port} of 0 selects a free one. */
    public record Options(String bindHost, int port, boolean usesTls, ClusterCredentials credentials) {
        public Options {
            if (!usesTls && Tls.isRequiredFor(bindHost)) {
                throw new InvalidInputException(
                        "The HTTP API requires TLS on " + bindHost + ", which is not a loopback address");
            }
        }
    }

    private HttpApi(Javalin server, ArchiveScheduler archiveScheduler) {
        this.archiveScheduler = archiveScheduler;
        this.server = server;
    }

    /** Starts serving, and updating archives. {@code eventLoop} runs tasks on the thread that owns {@code service}. */
    public static HttpApi start(
            Options options,
            Executor eventLoop,
            ClusterService service,
            Engine engine,
            Map<String, String> coordinatorUrls,
            TransferChannel transfers) {
        var cluster = new ClusterGateway(eventLoop, service);
        var blobs = new ClusterBlobs(eventLoop, service, cluster);
        var runs = new RunRepository(cluster, blobs);
        var scenarios = new ScenarioLoader(blobs);
        var archiveCluster = new ArchiveGateway(cluster, blobs, scenarios);
        var archives = new ArchiveRoutes(cluster, runs);
        var controls = new ControlRoutes(cluster, runs);
        var authenticator = new Authenticator(
                options.credentials(), cluster::readState, () -> cluster.queryService(ClusterService::getLocalState));
        Javalin server = Javalin.start(config -> {
            configureServer(config, options);
            config.routes.before(HttpApi::addResponseHeaders);
            var routes = new ApiRoutes(config.routes, authenticator, controls::checkRunOwner);
            BodyBudget.registerBudget(config);
            registerErrorHandlers(config.routes);
            DashboardRoutes.registerRoutes(routes);
            new ClusterRoutes(cluster, runs, coordinatorUrls).registerRoutes(routes);
            new MemberRegistration(cluster, blobs, engine).registerRoutes(config.routes);
            new SubmissionPrecondition(cluster, runs).registerRoutes(config.routes);
            new SweepRoutes(cluster).registerRoutes(routes);
            new TaskSubmissionRoute(cluster, blobs).registerRoutes(routes);
            new BlobRoutes(blobs).registerRoutes(routes);
            new GraphRoutes(cluster, blobs).registerRoutes(routes);
            new SubmissionRoutes(cluster, runs, scenarios, blobs, engine, archives).registerRoutes(routes);
            new RunRoutes(cluster, runs, scenarios, blobs, engine).registerRoutes(routes);
            controls.registerRoutes(routes);
            new TokenRoutes(cluster, authenticator).registerRoutes(routes);
            new ArtifactRoutes(cluster, runs, blobs).registerRoutes(routes);
            archives.registerRoutes(routes);
            new RestoreRoutes(cluster, runs, archives, () -> new Restoration(archiveCluster, transfers))
                    .registerRoutes(routes);
        });
        sendFirstRequest(server.jettyServer().server());
        var archiveScheduler = new ArchiveScheduler(archiveCluster, transfers);
        archiveScheduler.start();
        return new HttpApi(server, archiveScheduler);
    }

    public int getPort() {
        return server.port();
    }

    @Override
    public void close() {
        archiveScheduler.close();
        server.stop();
    }

    private static void configureServer(JavalinConfig config, Options options) {
        config.startup.showJavalinBanner = false;
        config.startup.showOldJavalinVersionWarning = false;
        config.startup.startupWatcherEnabled = false;
        config.http.compressionStrategy = CompressionStrategy.NONE;
        config.http.prefer405over404 = true;
        config.jsonMapper(new JavalinJackson(ApiJson.MAPPER, false));
        config.jetty.addConnector((server, http) -> createConnector(server, http, options));
    }

    private static ServerConnector createConnector(Server server, HttpConfiguration http, Options options) {
        ServerConnector connector;
        if (options.usesTls()) {
            var tls = new SslContextFactory.Server();
            tls.setSslContext(Tls.createProcessContext(options.credentials()));
            // There is one certificate, and the client checks it against the host name.
            http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
            connector = new ServerConnector(server, tls, new HttpConnectionFactory(http));
        } else {
            connector = new ServerConnector(server, new HttpConnectionFactory(http));
        }
        connector.setHost(options.bindHost());
        connector.setPort(options.port());
        connector.setAccepting(false);
        return connector;
    }

    /**
     * Sends one request in memory, then accepts connections. Javalin initializes its servlet and JSON mapper on first
     * use without synchronization, so concurrent first requests would fail with status 500.
     */
    private static void sendFirstRequest(Server server) {
        var connector = new LocalConnector(server);
        try {
            connector.start();
            connector.getResponse("GET /api/v1/cluster HTTP/1.0\r\n\r\n");
            connector.stop();
        } catch (Exception exception) {
            throw new IllegalStateException("Cannot initialize the HTTP API", exception);
        }
        ((ServerConnector) server.getConnectors()[0]).setAccepting(true);
    }

    private static void addResponseHeaders(Context context) {
        // A cached response could show a committed tick that goes backward.
        context.header(Header.CACHE_CONTROL, "no-store").header(Header.X_CONTENT_TYPE_OPTIONS, "nosniff");
    }

    private static void registerErrorHandlers(RoutesConfig routes) {
        routes.exception(
                HttpResponseException.class,
                (exception, context) ->
                        sendError(context, HttpStatus.forStatus(exception.getStatus()), exception.getMessage()));
        routes.exception(
                InvalidInputException.class,
                (exception, context) -> sendError(context, HttpStatus.BAD_REQUEST, exception.getMessage()));
        routes.exception(
                IOException.class,
                (exception, context) -> sendError(context, HttpStatus.SERVICE_UNAVAILABLE, exception.getMessage()));
        routes.exception(Exception.class, (exception, context) -> {
            LOGGER.error("{} {} failed", context.method(), context.path(), exception);
            sendError(context, HttpStatus.INTERNAL_SERVER_ERROR, "Internal error: " + exception);
        });
    }

    private static void sendError(Context context, HttpStatus status, @Nullable String message) {
        if (!context.res().isCommitted()) {
            context.status(status).json(new ApiError(Objects.requireNonNullElse(message, status.getMessage())));
        }
    }
}
