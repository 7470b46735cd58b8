package io.tickgraph.scenario.jar;

import io.tickgraph.scenario.jar.runtime.IdentityHashes;
import io.tickgraph.scenario.jar.runtime.PlainObject;
import io.tickgraph.scenario.jar.runtime.SeedCheckedRandom;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.Superclass;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** Applies {@link CallChecks} and {@link CallReplacements}, and substitutes subclasses for {@code Object} and {@code Random}. */
record CallTransform(ClassHierarchy hierarchy, List<CallRule> checks, List<CallRule> replacements)
        implements ClassTransform {
    private static final ClassDesc RANDOM = Call.describeClass(Random.class);
    private static final ClassDesc SEED_CHECKED_RANDOM = Call.describeClass(SeedCheckedRandom.class);
    private static final ClassDesc PLAIN_OBJECT = Call.describeClass(PlainObject.class);

    @Override
    public void accept(ClassBuilder builder, ClassElement element) {
        if (element instanceof Superclass superclass
                && superclass.superclassEntry().matches(RANDOM)) {
            builder.withSuperclass(SEED_CHECKED_RANDOM);
        } else {
            MethodBodies.rewriteElement(builder, element, this::rewriteCode);
        }
    }

    boolean changesCall(Call call) {
        return findCheck(call).isPresent()
                || findRule(replacements, call).isPresent()
                || (call.isConstructor() && !substituteClass(call.owner()).equals(call.owner()));
    }

    /** Sets the hash codes of the constants of {@code type}, if it is an enum of the JDK or the model API. */
    void setEnumHashes(ClassDesc type) {
        hierarchy
                .findProvidedAncestor(Call.getInternalName(type))
                .filter(Class::isEnum)
                .ifPresent(enumType -> {
                    for (Object constant : enumType.getEnumConstants()) {
                        IdentityHashes.setEnumHash((Enum<?>) constant);
                    }
                });
    }

    private void rewriteCode(CodeAttribute original, CodeBuilder code) {
        // Distinguishes the constructor call of new Object() from super().
        boolean isNewObjectPending = false;
        for (CodeElement element : original) {
            switch (element) {
                case NewObjectInstruction allocation -> {
                    isNewObjectPending = allocation.className().matches(ConstantDescs.CD_Object);
                    code.new_(substituteClass(allocation.className().asSymbol()));
                }
                case InvokeInstruction instruction -> {
                    Call call = Call.fromInstruction(instruction);
                    if (call.isConstructor()
                            && (isNewObjectPending || call.owner().equals(RANDOM))) {
                        call.withOwner(substituteClass(call.owner())).emitInstruction(code);
                        isNewObjectPending = false;
                    } else {
                        rewriteCall(code, call, original.maxLocals());
                    }
                }
                case FieldInstruction access -> {
                    setEnumHashes(access.typeSymbol());
                    code.with(element);
                }
                case ConstantInstruction constant
                when constant.constantValue() instanceof ClassDesc type -> {
                    setEnumHashes(type);
                    code.with(element);
                }
                default -> code.with(element);
            }
        }
    }

    private void rewriteCall(CodeBuilder code, Call call, int freeSlot) {
        setEnumHashes(call.owner());
        setEnumHashes(call.type().returnType());
        findCheck(call).ifPresent(check -> check.emitCode(code, call, freeSlot));
        findRule(replacements, call)
                .ifPresentOrElse(
                        replacement -> replacement.emitCode(code, call, freeSlot), () -> call.emitInstruction(code));
    }

    /** A constructor or a static method of the jar needs no check, because the calls in its body have theirs. */
    private Optional<CallRule.Emitter> findCheck(Call call) {
        return findRule(checks, call)
                .filter(_ -> !((call.isConstructor() || call.opcode() == Opcode.INVOKESTATIC)
                        && hierarchy.isDeclaredInJar(call)));
    }

    private Optional<CallRule.Emitter> findRule(List<CallRule> rules, Call call) {
        String kind = switch (call.opcode()) {
            case INVOKESTATIC -> "static ";
            case INVOKESPECIAL -> "special ";
            default -> "virtual ";
        };
        Class<?> owner = hierarchy
                .findProvidedAncestor(Call.getInternalName(call.owner()))
                .orElse(Object.class);
        String signature = kind + owner.getName().replace('.', '/') + "." + call.name()
                + call.type().descriptorString();
        return rules.stream()
                .filter(rule -> rule.matchesSignature(signature))
                .findFirst()
                .map(CallRule::emitter);
    }

    private static ClassDesc substituteClass(ClassDesc type) {
        if (type.equals(RANDOM)) {
            return SEED_CHECKED_RANDOM;
        }
        return type.equals(ConstantDescs.CD_Object) ? PLAIN_OBJECT : type;
    }
}
