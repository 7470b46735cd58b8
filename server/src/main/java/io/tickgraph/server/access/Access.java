package io.tickgraph.server.access;

import io.javalin.security.RouteRole;

/** Who may use a route. What depends on the request's body, its handler checks with the {@link Caller}. */
public enum Access implements RouteRole {
    /** Anyone. Only for a GET of a constant path, whose handler has no caller. */
    PUBLIC,

    /** Like {@link #PUBLIC}, but a request with a token is authenticated, and then has a caller. */
    OPTIONAL_TOKEN,

    /** Like {@link #READ}, for a GET of a constant path that also responds without a quorum. */
    MONITOR,

    /** Every token. */
    READ,

    /** Every token but a reader's. */
    WRITE,

    /** Like {@link #WRITE}, for the owner of the run in the path, and for administrators. */
    RUN_OWNER,

    ADMINISTRATOR
}
