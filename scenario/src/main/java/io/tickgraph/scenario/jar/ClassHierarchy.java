package io.tickgraph.scenario.jar;

import io.tickgraph.api.Model;
import io.tickgraph.scenario.jar.runtime.PlatformCalls;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Resolves internal class names without loading a jar's classes. Thread-safe. */
final class ClassHierarchy {
    private final JarContent content;
    private final Map<String, Optional<Class<?>>> providedAncestors = new ConcurrentHashMap<>();

    ClassHierarchy(JarContent content) {
        this.content = content;
    }

    /** Returns a class that is provided to every jar: one of the JDK, the model API or the package {@code runtime}. */
    static Optional<Class<?>> findProvidedClass(String name) {
        String binaryName = name.replace('/', '.');
        boolean isExported = binaryName.startsWith(Model.class.getPackageName() + ".")
                || binaryName.startsWith(PlatformCalls.class.getPackageName() + ".");
        try {
            return Optional.of(Class.forName(
                    binaryName,
                    false,
                    isExported ? PlatformCalls.class.getClassLoader() : ClassLoader.getPlatformClassLoader()));
        } catch (ClassNotFoundException _) {
            return Optional.empty();
        }
    }

    /** Returns the class itself or its nearest superclass that is provided; empty if the jar lacks a class in between. */
    Optional<Class<?>> findProvidedAncestor(String internalName) {
        return providedAncestors.computeIfAbsent(internalName, this::searchSuperclasses);
    }

    /** Returns whether the owner of {@code call} is a class of the jar that declares the called method. */
    boolean isDeclaredInJar(Call call) {
        String name = Call.getInternalName(call.owner());
        byte[] classFile = content.findEntry(name + ".class");
        return classFile != null
                && findProvidedClass(name).isEmpty()
                && ClassFile.of().parse(classFile).methods().stream()
                        .anyMatch(method -> method.methodName().equalsString(call.name())
                                && method.methodTypeSymbol().equals(call.type()));
    }

    private Optional<Class<?>> searchSuperclasses(String internalName) {
        var visitedNames = new HashSet<String>();
        String name = internalName;
        while (visitedNames.add(name)) {
            Optional<Class<?>> provided = findProvidedClass(name);
            byte[] classFile = content.findEntry(name + ".class");
            if (provided.isPresent() || classFile == null) {
                return provided;
            }
            name = ClassFile.of()
                    .parse(classFile)
                    .superclass()
                    .map(ClassEntry::asInternalName)
                    .orElse(name);
        }
        return Optional.empty();
    }
}
