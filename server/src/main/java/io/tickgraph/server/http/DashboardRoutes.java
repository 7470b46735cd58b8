package io.tickgraph.server.http;

import io.javalin.http.Context;
import io.javalin.http.Header;
import io.tickgraph.server.access.Access;
import io.tickgraph.server.access.ApiRoutes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Serves the dashboard's files. They are the same on every cluster; the page gets all data from the authenticated API. */
final class DashboardRoutes {
    private static final String DASHBOARD_DIRECTORY = "/io/tickgraph/server/dashboard/";
    private static final String UPLOT_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
    private static final Map<String, String> CONTENT_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
    private static final Map<String, String> RESOURCES_BY_PATH = indexResources();

    private DashboardRoutes() {}

    static void registerRoutes(ApiRoutes routes) {
        RESOURCES_BY_PATH.forEach(
                (path, resource) -> routes.get(path, Access.PUBLIC, context -> sendResource(context, resource)));
    }

    private static void sendResource(Context context, String resource) {
        context.header(Header.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .contentType(CONTENT_TYPES.get(resource.substring(resource.lastIndexOf('.') + 1)) + "; charset=utf-8")
                .result(Objects.requireNonNull(DashboardRoutes.class.getResourceAsStream(resource), resource));
    }

    private static Map<String, String> indexResources() {
        Map<String, String> resources = new HashMap<>(Map.of("/", DASHBOARD_DIRECTORY + "index.html"));
        for (String name : List.of(
                "style.css",
                "icon.svg",
                "main.js",
                "api.js",
                "dom.js",
                "format.js",
                "runs.js",
                "run-list.js",
                "scenarios.js",
                "connection.js",
                "run-filter.js",
                "calendar.js",
                "series.js",
                "chart.js",
                "curves.js",
                "shards.js",
                "timings.js",
                "events.js",
                "workers.js")) {
            resources.put("/dashboard/" + name, DASHBOARD_DIRECTORY + name);
        }
        for (String name : List.of("uPlot.esm.js", "uPlot.min.css")) {
            resources.put("/dashboard/" + name, UPLOT_DIRECTORY + name);
        }
        return Map.copyOf(resources);
    }
}
