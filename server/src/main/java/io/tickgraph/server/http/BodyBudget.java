package io.tickgraph.server.http;

import io.javalin.config.JavalinConfig;
import io.javalin.config.Key;
import io.javalin.http.Context;

/** Bounds the heap of concurrent requests with large JSON bodies, whose parsed values stay in use until the response. */
final class BodyBudget {
    /** The threads of the server bound the sum of such bodies. */
    private static final long MAX_UNCOUNTED_BYTES = 64 << 10;

    private static final Key<ManifestBudget> BUDGET_KEY = new Key<>("bodyBudget");
    private static final String RESERVATION_ATTRIBUTE = "bodyReservation";

    private BodyBudget() {}

    static void registerBudget(JavalinConfig config) {
        config.appData(BUDGET_KEY, new ManifestBudget());
        config.routes.after(context -> {
            ManifestBudget.Reservation reservation = context.attribute(RESERVATION_ATTRIBUTE);
            if (reservation != null) {
                reservation.close();
            }
        });
    }

    /** Blocks until the request's body fits into the budget. Call it at most once per request. */
    static void reserveBody(Context context) {
        long sizeBytes = context.req().getContentLengthLong();
        if (sizeBytes < 0 || sizeBytes > MAX_UNCOUNTED_BYTES) {
            context.attribute(RESERVATION_ATTRIBUTE, context.appData(BUDGET_KEY).reserveCharacters(sizeBytes));
        }
    }
}
