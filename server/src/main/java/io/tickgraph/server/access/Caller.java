package io.tickgraph.server.access;

import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.tickgraph.protocol.state.AuditEntry;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.UserToken;
import io.tickgraph.protocol.state.UserToken.Grant;
import io.tickgraph.protocol.state.UserToken.Role;
import io.tickgraph.server.archive.store.ArchiveUrl;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The authenticated sender of a request. Unless stated otherwise, a failed check throws status 403. */
public record Caller(UserToken token) {
    /** The token in the cluster's credentials. It has no user, so its requests may name any, as in release 0.3.0. */
    public static final Caller CLUSTER =
            new Caller(new UserToken("cluster", "", "", Role.ADMIN, List.of(), List.of(), 0));

    private static final String ATTRIBUTE = "caller";

    public static Optional<Caller> findIn(Context context) {
        return Optional.ofNullable(context.attribute(ATTRIBUTE));
    }

    public static Caller getFrom(Context context) {
        return findIn(context).orElseThrow();
    }

    void attachTo(Context context) {
        context.attribute(ATTRIBUTE, this);
    }

    public boolean isAdministrator() {
        return token.role() == Role.ADMIN;
    }

    /** Returns an empty string for {@link #CLUSTER}. */
    public String getUser() {
        return token.user();
    }

    /** Returns the labels of a new run of this caller, after checking their priority. */
    public RunLabels authorizeLabels(RunLabels requested) {
        checkPriority(requested.priority());
        return new RunLabels(
                requested.name(), resolveName(requested.owner()), requested.priority(), requested.source());
    }

    /** Describes an action of the request {@code context}. */
    public static AuditEntry createAuditEntry(Context context, String action, long runId, RunLabels labels) {
        Caller caller = getFrom(context);
        String user = caller.resolveName(Objects.requireNonNullElse(context.queryParam("user"), ""));
        RunLabels.checkText("user", user);
        return new AuditEntry(System.currentTimeMillis(), user, action, runId, labels, caller.token.id());
    }

    /** Clients send the login name by default, so a name other than the token's is no error. */
    private String resolveName(String requestedName) {
        return equals(CLUSTER) ? requestedName : getUser();
    }

    public boolean mayActFor(String owner) {
        return isAdministrator() || getUser().equals(owner);
    }

    /** {@code subject} starts the error message, as in "Run 7". */
    public void checkOwner(String subject, String owner) {
        if (!mayActFor(owner)) {
            throw new ForbiddenResponse(subject + (owner.isEmpty() ? " has no owner" : " belongs to '" + owner + "'")
                    + ". Only its owner or an administrator may change it, but the token's user is '" + getUser()
                    + "'");
        }
    }

    /** Throws status 409 if what a request found under its {@code requestId} belongs to another {@code owner}. */
    public void checkRepeatedRequest(String requestId, String owner) {
        if (!mayActFor(owner)) {
            throw new ConflictResponse(
                    "request_id '" + requestId + "' is in use by the owner '" + owner + "'. Choose another");
        }
    }

    public void checkPriority(Priority priority) {
        if (priority == Priority.HIGH) {
            checkGrant(Grant.HIGH_PRIORITY, "priority=high");
        }
    }

    /** Must precede any execution of a jar for this caller, also of one that another user has submitted. */
    public void checkJars() {
        checkGrant(Grant.JARS, "A model jar");
    }

    /** Must precede any access to {@code url}, which the processes make with their own permissions and credentials. */
    public void checkArchiveUrl(ArchiveUrl url) {
        if (!isAdministrator()
                && token.archivePrefixes().stream().map(ArchiveUrl::new).noneMatch(url::isBelow)) {
            throw createRefusal("The archive " + url + " is not below one of the token's archive prefixes "
                    + token.archivePrefixes());
        }
    }

    void checkRole(Role role) {
        if (token.role().compareTo(role) < 0) {
            throw createRefusal("The request needs the role '" + UserToken.formatName(role)
                    + "', but the token has the role '" + UserToken.formatName(token.role()) + "'");
        }
    }

    private void checkGrant(Grant grant, String subject) {
        if (!isAdministrator() && !token.grants().contains(grant)) {
            throw createRefusal(
                    subject + " needs the grant '" + UserToken.formatName(grant) + "', which the token lacks");
        }
    }

    private ForbiddenResponse createRefusal(String cause) {
        return new ForbiddenResponse(cause + ". An administrator can create another token for '" + getUser() + "'");
    }
}
