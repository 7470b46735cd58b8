package io.tickgraph.server.access;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import io.javalin.security.RouteRole;
import io.tickgraph.protocol.state.UserToken.Role;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** Registers each route with its {@link Access}, and enforces that. A route that was registered otherwise serves nobody. */
public final class ApiRoutes {
    private final RoutesConfig routes;
    private final Authenticator authenticator;
    private final BiConsumer<Context, Caller> checkRunOwner;

    /** Authentication precedes routing, so that a request without a token cannot tell which paths exist. */
    private final Map<String, Access> accessByGetPath = new HashMap<>();

    /** {@code checkRunOwner} throws unless the caller may change the run in the request's path. */
    public ApiRoutes(RoutesConfig routes, Authenticator authenticator, BiConsumer<Context, Caller> checkRunOwner) {
        this.routes = routes;
        this.authenticator = authenticator;
        this.checkRunOwner = checkRunOwner;
        routes.before(this::authenticateRequest);
        routes.beforeMatched(this::authorizeRequest);
    }

    public void get(String path, Access access, Handler handler) {
        accessByGetPath.put(path, access);
        routes.get(path, handler, access);
    }

    public void post(String path, Access access, Handler handler) {
        routes.post(path, handler, access);
    }

    public void put(String path, Access access, Handler handler) {
        routes.put(path, handler, access);
    }

    public void delete(String path, Access access, Handler handler) {
        routes.delete(path, handler, access);
    }

    private void authenticateRequest(Context context) {
        Access access = HandlerType.GET.equals(context.method()) ? accessByGetPath.get(context.path()) : null;
        if (access != Access.PUBLIC
                && (access != Access.OPTIONAL_TOKEN || context.header(Header.AUTHORIZATION) != null)) {
            authenticator.authenticateRequest(context, access == Access.MONITOR).attachTo(context);
        }
    }

    private void authorizeRequest(Context context) {
        Set<RouteRole> roles = context.routeRoles();
        if (roles.size() != 1 || !(roles.iterator().next() instanceof Access access)) {
            throw new IllegalStateException("The route was not registered through ApiRoutes, so it has no Access");
        }
        switch (access) {
            case PUBLIC, OPTIONAL_TOKEN -> {}
            case MONITOR, READ -> Caller.getFrom(context).checkRole(Role.READER);
            case WRITE -> Caller.getFrom(context).checkRole(Role.USER);
            case RUN_OWNER -> {
                Caller caller = Caller.getFrom(context);
                caller.checkRole(Role.USER);
                if (!caller.isAdministrator()) {
                    checkRunOwner.accept(context, caller);
                }
            }
            case ADMINISTRATOR -> Caller.getFrom(context).checkRole(Role.ADMIN);
        }
    }
}
