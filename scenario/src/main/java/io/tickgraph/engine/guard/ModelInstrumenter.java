package io.tickgraph.engine.guard;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Map;

/**
 * Rewrites a jar's class to call {@link ModelHooks}: instead of exiting, and in each method and loop that may allocate.
 */
final class ModelInstrumenter {
    private static final ClassDesc HOOKS = ClassDesc.of(ModelHooks.class.getName());
    private static final String EXIT_HOOK = "refuseExit";
    private static final MethodTypeDesc RUNTIME_EXIT_TYPE = MethodTypeDesc.ofDescriptor("(Ljava/lang/Runtime;I)V");
    private static final Map<String, MethodTypeDesc> EXIT_HOOK_TYPES = Map.of(
            "Ljava/lang/System;exit", MethodTypeDesc.ofDescriptor("(I)V"),
            "Ljava/lang/Runtime;exit", RUNTIME_EXIT_TYPE,
            "Ljava/lang/Runtime;halt", RUNTIME_EXIT_TYPE);

    /** Checks at most double a method. In a longer one, they could push a branch target beyond the 16-bit offset. */
    private static final int MAX_CHECKED_CODE_BYTES = 16_000;

    /**
     * Generating stack maps would load the jar's optional dependencies. No hook changes a frame, so they are copied.
     */
    private static final ClassFile CLASS_FILE =
            ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS, ClassFile.DeadCodeOption.KEEP_DEAD_CODE);

    private ModelInstrumenter() {}

    /** Throws {@link IllegalArgumentException} if {@code classFile} is malformed or needs a later JDK. */
    static byte[] instrumentClass(byte[] classFile) {
        return CLASS_FILE.transformClass(
                CLASS_FILE.parse(classFile), ClassTransform.transformingMethods((method, element) -> {
                    if (element instanceof CodeAttribute code) {
                        method.withCode(builder -> instrumentCode(code, builder));
                    } else {
                        method.with(element);
                    }
                }));
    }

    private static void instrumentCode(CodeAttribute code, CodeBuilder builder) {
        boolean checksHeap = code.codeLength() <= MAX_CHECKED_CODE_BYTES
                && code.elementStream().anyMatch(ModelInstrumenter::mayAllocate);
        if (checksHeap) {
            builder.invokestatic(HOOKS, "checkHeapAtEntry", ConstantDescs.MTD_void);
        }
        var labelsSinceAllocation = new ArrayList<Label>();
        var labelsBeforeAllocation = new HashSet<Label>();
        for (CodeElement element : code) {
            if (element instanceof LabelTarget target) {
                labelsSinceAllocation.add(target.label());
            } else if (checksHeap && mayAllocate(element)) {
                labelsBeforeAllocation.addAll(labelsSinceAllocation);
                labelsSinceAllocation.clear();
            } else if (element instanceof BranchInstruction branch
                    && labelsBeforeAllocation.contains(branch.target())) {
                builder.invokestatic(HOOKS, "checkHeapInLoop", ConstantDescs.MTD_void);
            }
            copyWithoutExit(element, builder);
        }
        code.findAttribute(Attributes.stackMapTable())
                .ifPresent(table -> builder.with(StackMapTableAttribute.of(table.entries())));
    }

    private static boolean mayAllocate(CodeElement element) {
        return switch (element) {
            case InvokeInstruction call ->
                !call.owner().asInternalName().matches("io/tickgraph/api/.*|java/lang/(Strict)?Math");
            case InvokeDynamicInstruction _,
                    NewPrimitiveArrayInstruction _,
                    NewReferenceArrayInstruction _,
                    NewMultiArrayInstruction _ -> true;
            default -> false;
        };
    }

    private static void copyWithoutExit(CodeElement element, CodeBuilder builder) {
        MethodTypeDesc hookType = element instanceof InvokeInstruction call
                ? EXIT_HOOK_TYPES.get(
                        call.owner().asSymbol().descriptorString() + call.name().stringValue())
                : null;
        if (hookType != null) {
            builder.invokestatic(HOOKS, EXIT_HOOK, hookType);
        } else if (element instanceof InvokeDynamicInstruction call) {
            builder.invokedynamic(call.invokedynamic()
                    .asSymbol()
                    .withArgs(call.bootstrapArgs().stream()
                            .map(ModelInstrumenter::replaceExitReference)
                            .toArray(ConstantDesc[]::new)));
        } else {
            builder.with(element);
        }
    }

    private static ConstantDesc replaceExitReference(ConstantDesc argument) {
        MethodTypeDesc hookType = argument instanceof DirectMethodHandleDesc handle
                ? EXIT_HOOK_TYPES.get(handle.owner().descriptorString() + handle.methodName())
                : null;
        return hookType != null
                ? MethodHandleDesc.ofMethod(DirectMethodHandleDesc.Kind.STATIC, HOOKS, EXIT_HOOK, hookType)
                : argument;
    }
}
