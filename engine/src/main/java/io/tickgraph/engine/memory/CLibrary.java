package io.tickgraph.engine.memory;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** Calls functions of the C library that the JDK does not expose. Each call costs microseconds. */
public final class CLibrary {
    public static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

    private CLibrary() {}

    /** Calls the function {@code name}, whose C declaration {@code signature} must match. */
    @SuppressWarnings("restricted")
    public static Object callFunction(String name, FunctionDescriptor signature, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        try {
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature)
                    .invokeWithArguments(arguments);
        } catch (Throwable failure) {
            throw new IllegalStateException("Cannot call " + name + " in the C library", failure);
        }
    }
}
