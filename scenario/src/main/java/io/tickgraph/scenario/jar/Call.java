package io.tickgraph.scenario.jar;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Optional;

/** The target of an invoke instruction or a method reference. */
record Call(Opcode opcode, ClassDesc owner, String name, MethodTypeDesc type, boolean isInterface) {
    static Call fromInstruction(InvokeInstruction instruction) {
        return new Call(
                instruction.opcode(),
                instruction.owner().asSymbol(),
                instruction.name().stringValue(),
                instruction.typeSymbol(),
                instruction.isInterface());
    }

    /** Returns empty for the handle of a field, or of a private method of the jar. */
    static Optional<Call> fromHandle(DirectMethodHandleDesc handle) {
        Opcode opcode = switch (handle.kind()) {
            case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
            case VIRTUAL -> Opcode.INVOKEVIRTUAL;
            case INTERFACE_VIRTUAL -> Opcode.INVOKEINTERFACE;
            case CONSTRUCTOR -> Opcode.INVOKESPECIAL;
            default -> null;
        };
        return opcode == null
                ? Optional.empty()
                : Optional.of(new Call(
                        opcode,
                        handle.owner(),
                        handle.methodName(),
                        MethodTypeDesc.ofDescriptor(handle.lookupDescriptor()),
                        handle.isOwnerInterface()));
    }

    static ClassDesc describeClass(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }

    /** Returns the descriptor for an array or a primitive type. */
    static String getInternalName(ClassDesc type) {
        String descriptor = type.descriptorString();
        return type.isClassOrInterface() ? descriptor.substring(1, descriptor.length() - 1) : descriptor;
    }

    boolean isConstructor() {
        return name.equals(ConstantDescs.INIT_NAME);
    }

    /** Returns the type of a static method with the same operands and result. */
    MethodTypeDesc toStaticType(ClassDesc receiverType) {
        if (isConstructor()) {
            return type.changeReturnType(owner);
        }
        return opcode == Opcode.INVOKESTATIC ? type : type.insertParameterTypes(0, receiverType);
    }

    Call withOwner(ClassDesc newOwner) {
        return new Call(opcode, newOwner, name, type, isInterface);
    }

    void emitInstruction(CodeBuilder code) {
        code.invoke(opcode, owner, name, type, isInterface);
    }
}
