package io.tickgraph.scenario.jar;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.util.function.BiConsumer;

/** Rewrites code and copies its stack map frames, because generating them would load a jar's optional dependencies. */
final class MethodBodies {
    static final ClassFile CLASS_FILE =
            ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS, ClassFile.DeadCodeOption.KEEP_DEAD_CODE);

    private MethodBodies() {}

    /** Adds {@code element} to {@code builder}. If it is a method with code, {@code rewriter} emits that code. */
    static void rewriteElement(
            ClassBuilder builder, ClassElement element, BiConsumer<CodeAttribute, CodeBuilder> rewriter) {
        if (!(element instanceof MethodModel method)) {
            builder.with(element);
            return;
        }
        builder.transformMethod(method, (methodBuilder, methodElement) -> {
            if (methodElement instanceof CodeAttribute original) {
                methodBuilder.withCode(code -> {
                    rewriter.accept(original, code);
                    original.findAttribute(Attributes.stackMapTable())
                            .ifPresent(table -> code.with(StackMapTableAttribute.of(table.entries())));
                });
            } else {
                methodBuilder.with(methodElement);
            }
        });
    }
}
