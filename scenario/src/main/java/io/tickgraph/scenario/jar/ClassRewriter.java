package io.tickgraph.scenario.jar;

import static io.tickgraph.scenario.jar.MethodBodies.CLASS_FILE;

import java.lang.classfile.ClassModel;

/** Rewrites a jar's classes so that they compute the same in every process. See journal/model-determinism.md. */
final class ClassRewriter {
    private final CallTransform calls;

    ClassRewriter(JarContent content, int scenarioVersion) {
        calls = new CallTransform(
                new ClassHierarchy(content),
                CallChecks.listRules(scenarioVersion),
                CallReplacements.listRules(scenarioVersion));
    }

    /** Throws {@link IllegalArgumentException} if {@code classFile} is malformed or needs a later JDK. */
    byte[] rewriteClass(byte[] classFile) {
        // Each transform reads the stack map frames of a parsed class, so they cannot be chained.
        ClassModel model = CLASS_FILE.parse(classFile);
        model = CLASS_FILE.parse(CLASS_FILE.transformClass(model, new MethodReferenceTransform(model, calls)));
        model = CLASS_FILE.parse(CLASS_FILE.transformClass(model, calls));
        return CLASS_FILE.transformClass(model, new IdentityHashTransform(model));
    }
}
