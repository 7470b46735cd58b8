package io.tickgraph.scenario.jar;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.LambdaMetafactory;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;

/** Turns a method reference such as {@code Math::exp} into a lambda, whose call {@link CallTransform} then rewrites. */
final class MethodReferenceTransform implements ClassTransform {
    private static final ClassDesc LAMBDA_METAFACTORY = Call.describeClass(LambdaMetafactory.class);

    private final ClassModel model;
    private final CallTransform calls;
    private final List<Lambda> lambdas = new ArrayList<>();

    private record Lambda(String name, MethodTypeDesc type, Call call) {
        void emitBody(CodeBuilder code) {
            if (call.isConstructor()) {
                code.new_(call.owner()).dup();
            }
            for (int index = 0; index < type.parameterCount(); index++) {
                code.loadLocal(TypeKind.from(type.parameterType(index)), code.parameterSlot(index));
            }
            call.emitInstruction(code);
            code.return_(TypeKind.from(type.returnType()));
        }
    }

    MethodReferenceTransform(ClassModel model, CallTransform calls) {
        this.model = model;
        this.calls = calls;
    }

    @Override
    public void accept(ClassBuilder builder, ClassElement classElement) {
        MethodBodies.rewriteElement(builder, classElement, (original, code) -> {
            for (CodeElement element : original) {
                if (element instanceof InvokeDynamicInstruction site
                        && site.bootstrapMethod().owner().equals(LAMBDA_METAFACTORY)) {
                    code.invokedynamic(site.invokedynamic()
                            .asSymbol()
                            .withArgs(site.bootstrapArgs().stream()
                                    .map(argument -> replaceHandle(
                                            argument, site.typeSymbol().parameterList()))
                                    .toArray(ConstantDesc[]::new)));
                } else {
                    code.with(element);
                }
            }
        });
    }

    @Override
    public void atEnd(ClassBuilder builder) {
        int flags = ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC;
        lambdas.forEach(lambda -> builder.withMethodBody(lambda.name(), lambda.type(), flags, lambda::emitBody));
    }

    private ConstantDesc replaceHandle(ConstantDesc argument, List<ClassDesc> capturedTypes) {
        Call call = argument instanceof DirectMethodHandleDesc handle
                ? Call.fromHandle(handle).orElse(null)
                : null;
        if (call == null) {
            return argument;
        }
        calls.setEnumHashes(call.type().returnType());
        if (!calls.changesCall(call)) {
            return argument;
        }
        // LambdaMetafactory requires a static method to declare the exact type of a captured receiver.
        MethodTypeDesc type = call.toStaticType(capturedTypes.isEmpty() ? call.owner() : capturedTypes.getFirst());
        var lambda = new Lambda("methodReference$" + lambdas.size(), type, call);
        lambdas.add(lambda);
        return MethodHandleDesc.ofMethod(
                model.flags().has(AccessFlag.INTERFACE)
                        ? DirectMethodHandleDesc.Kind.INTERFACE_STATIC
                        : DirectMethodHandleDesc.Kind.STATIC,
                model.thisClass().asSymbol(),
                lambda.name(),
                type);
    }
}
