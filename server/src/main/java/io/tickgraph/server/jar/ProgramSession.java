package io.tickgraph.server.jar;

import io.tickgraph.engine.ExecutorLostException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A program's use of one process. After the process has ended, every request throws the same {@link ExecutorLostException}. */
final class ProgramSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProgramSession.class);

    final JarProcess process;
    final CrashHistory crashes;
    private volatile @Nullable ExecutorLostException loss;
    private volatile boolean isStopped;

    ProgramSession(JarProcess process, CrashHistory crashes) {
        this.process = process;
        this.crashes = crashes;
    }

    @Nullable
    ExecutorLostException getLoss() {
        return loss;
    }

    void stopProcess() {
        isStopped = true;
        process.killProcess("was stopped");
    }

    Reply executeRequest(Request request) {
        try {
            return executeRequest(request, InputStream.nullInputStream(), OutputStream.nullOutputStream());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    long requestNumber(Request request) {
        return ((Reply.Numbers) executeRequest(request)).values()[0];
    }

    Reply executeRequest(Request request, InputStream input, OutputStream output) throws IOException {
        try {
            return process.executeRequest(request, input, output);
        } catch (MessageChannel.DisconnectedException disconnection) {
            throw recordLoss(disconnection);
        }
    }

    private synchronized ExecutorLostException recordLoss(MessageChannel.DisconnectedException disconnection) {
        ExecutorLostException recorded = loss;
        if (recorded == null) {
            JarProcess.Crash crash = process.diagnoseCrash(disconnection);
            if (!isStopped) {
                LOGGER.warn("{}", crash.description().lines().findFirst().orElseThrow());
            }
            recorded = new ExecutorLostException(
                    crash.description(),
                    isStopped ? ExecutorLostException.Kind.TRANSIENT : crashes.recordCrash(crash),
                    ModelThread.parseOrigin(crash.description()));
            loss = recorded;
        }
        return recorded;
    }
}
