package io.tickgraph.server.jar;

import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.server.transport.SlackScheduler;
import io.tickgraph.server.transport.ThreadScheduling;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A thread of the child process. A crash report contains its {@link #toString}, which names the call that it was serving. */
final class ModelThread extends Thread {
    private static final Pattern DESCRIPTION = Pattern.compile("the thread of shard=(\\d{1,9}) at tick=(\\d{1,9})");

    private volatile ExecutorLostException.@Nullable Origin call;

    /** {@link SlackScheduler} recognizes a background thread by its name. */
    ModelThread(Runnable task, ThreadScheduling scheduling) {
        super(task, scheduling.isBackground() ? "background-model" : "model");
    }

    @Override
    public void run() {
        ChildJvm.randomizeIdentityHashes();
        super.run();
    }

    static void setCurrentCall(int shard, int tick) {
        ((ModelThread) currentThread()).call = new ExecutorLostException.Origin(shard, tick);
    }

    static ExecutorLostException.@Nullable Origin parseOrigin(String crashReport) {
        Matcher matcher = DESCRIPTION.matcher(crashReport);
        return matcher.find()
                ? new ExecutorLostException.Origin(
                        Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)))
                : null;
    }

    @Override
    public String toString() {
        ExecutorLostException.Origin current = call;
        return current == null
                ? super.toString()
                : "the thread of shard=" + current.shard() + " at tick=" + current.tick();
    }
}
