package io.tickgraph.server.raft;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Objects;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the thread that applies a member's entries. If it fails while the server is closing, as after a write error,
 * Ratis 3.2.2 lets it spin and waits for it forever. No public method stops it.
 */
final class UpdaterStopper {
    private static final Logger LOGGER = LoggerFactory.getLogger(UpdaterStopper.class);

    private UpdaterStopper() {}

    static void stopIfFailed(RaftServer.Division division) {
        try {
            Object serverState =
                    Objects.requireNonNull(findMethod(division, "getState").invoke(division));
            Object updater = Objects.requireNonNull(
                    findMethod(serverState, "getStateMachineUpdater").invoke(serverState));
            Field state = updater.getClass().getDeclaredField("state");
            state.setAccessible(true);
            if (String.valueOf(state.get(updater)).equals("EXCEPTION")) {
                findMethod(updater, "stop").invoke(updater);
            }
        } catch (ReflectiveOperationException exception) {
            LOGGER.warn("Cannot stop the state machine updater of {}", division.getId(), exception);
        }
    }

    private static Method findMethod(Object target, String methodName) throws NoSuchMethodException {
        Method method = target.getClass().getDeclaredMethod(methodName);
        method.setAccessible(true);
        return method;
    }
}
