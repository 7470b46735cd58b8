package io.tickgraph.scenario.jar;

import static java.lang.constant.ConstantDescs.CD_Enum;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import io.tickgraph.scenario.jar.runtime.IdentityHashes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;

/** Makes the instances of a class take their identity hash codes from {@link IdentityHashes}. */
final class IdentityHashTransform implements ClassTransform {
    private static final ClassDesc HASHES = Call.describeClass(IdentityHashes.class);
    private static final MethodTypeDesc HASH_CODE_TYPE = MethodTypeDesc.of(CD_int);

    private final ClassModel model;

    /** Set for the topmost class of a hierarchy in the jar, unless it inherits a hash code by value. */
    private final boolean needsField;

    IdentityHashTransform(ClassModel model) {
        this.model = model;
        needsField = (model.flags().flagsMask() & ClassFile.ACC_INTERFACE) == 0
                && model.superclass()
                        .filter(superclass -> usesJvmHash(superclass.asSymbol()))
                        .isPresent();
    }

    @Override
    public void accept(ClassBuilder builder, ClassElement element) {
        MethodBodies.rewriteElement(builder, element, this::rewriteCode);
    }

    @Override
    public void atEnd(ClassBuilder builder) {
        if (!needsField) {
            return;
        }
        builder.withField(
                IdentityHashes.FIELD_NAME,
                CD_int,
                ClassFile.ACC_PRIVATE | ClassFile.ACC_TRANSIENT | ClassFile.ACC_SYNTHETIC);
        if (model.methods().stream()
                .noneMatch(method -> isHashCode(method.methodName().stringValue(), method.methodTypeSymbol()))) {
            builder.withMethodBody(
                    "hashCode",
                    HASH_CODE_TYPE,
                    ClassFile.ACC_PUBLIC | ClassFile.ACC_SYNTHETIC,
                    code -> emitIdentityHash(code.aload(0)).ireturn());
        }
    }

    private void rewriteCode(CodeAttribute original, CodeBuilder code) {
        String methodName = original.parent().orElseThrow().methodName().stringValue();
        boolean isStaticInitializer = methodName.equals(ConstantDescs.CLASS_INIT_NAME);
        if (isStaticInitializer) {
            emitScopeCall(code, "enterInitializer");
        } else if (needsField && methodName.equals(ConstantDescs.INIT_NAME)) {
            // A constructor may assign a field of its own class before it calls super().
            code.aload(0)
                    .invokestatic(HASHES, "createInitialHash", HASH_CODE_TYPE)
                    .putfield(model.thisClass().asSymbol(), IdentityHashes.FIELD_NAME, CD_int);
        }
        for (CodeElement element : original) {
            if (isStaticInitializer && element instanceof ReturnInstruction) {
                emitScopeCall(code, "exitInitializer");
            }
            if (element instanceof InvokeInstruction instruction && isClone(Call.fromInstruction(instruction))) {
                code.dup()
                        .with(element)
                        .dup_x1()
                        .invokestatic(HASHES, "resetHash", MethodTypeDesc.of(CD_void, CD_Object, CD_Object));
            } else if (element instanceof InvokeInstruction instruction
                    && instruction.opcode() == Opcode.INVOKESPECIAL) {
                rewriteSuperCall(code, Call.fromInstruction(instruction));
            } else {
                code.with(element);
            }
        }
    }

    private static void rewriteSuperCall(CodeBuilder code, Call call) {
        if (isHashCode(call.name(), call.type()) && usesJvmHash(call.owner())) {
            emitIdentityHash(code);
            return;
        }
        call.emitInstruction(code);
        if (call.isConstructor() && call.owner().equals(CD_Enum)) {
            code.aload(0).invokestatic(HASHES, "setEnumHash", MethodTypeDesc.of(CD_void, CD_Enum));
        }
    }

    private static boolean isClone(Call call) {
        return call.name().equals("clone")
                && !call.owner().isArray()
                && call.opcode() != Opcode.INVOKESTATIC
                && call.type().equals(MethodTypeDesc.of(CD_Object));
    }

    private void emitScopeCall(CodeBuilder code, String methodName) {
        code.loadConstant(model.thisClass().asInternalName())
                .invokestatic(HASHES, methodName, MethodTypeDesc.of(CD_void, CD_String));
    }

    private static CodeBuilder emitIdentityHash(CodeBuilder code) {
        return code.invokestatic(HASHES, "getIdentityHash", MethodTypeDesc.of(CD_int, CD_Object));
    }

    private static boolean isHashCode(String methodName, MethodTypeDesc type) {
        return methodName.equals("hashCode") && type.equals(HASH_CODE_TYPE);
    }

    /** Returns whether {@code type} is outside the jar and inherits {@link Object#hashCode}. */
    private static boolean usesJvmHash(ClassDesc type) {
        return ClassHierarchy.findProvidedClass(Call.getInternalName(type)).stream()
                .flatMap(provided -> Arrays.stream(provided.getMethods()))
                .anyMatch(method -> method.getName().equals("hashCode") && method.getDeclaringClass() == Object.class);
    }
}
