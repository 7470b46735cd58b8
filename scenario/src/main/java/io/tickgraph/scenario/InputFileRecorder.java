package io.tickgraph.scenario;

import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Collects the files from which a scenario or a sweep is read, so that a command can avoid replacing them. */
public final class InputFileRecorder {
    private static final ScopedValue<InputFileRecorder> CURRENT = ScopedValue.newInstance();

    private final Set<Path> files = new LinkedHashSet<>();

    /** Returns the result of {@code reader}, and records the files that it reads on this thread. */
    public <T> T recordReads(Supplier<T> reader) {
        return ScopedValue.where(CURRENT, this).call(reader::get);
    }

    public List<Path> listFiles() {
        return List.copyOf(files);
    }

    static void recordFile(Path file) {
        if (CURRENT.isBound()) {
            CURRENT.get().files.add(file);
        }
    }
}
