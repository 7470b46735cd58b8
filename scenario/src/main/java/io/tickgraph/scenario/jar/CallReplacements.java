package io.tickgraph.scenario.jar;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import io.tickgraph.scenario.jar.runtime.HashCodes;
import io.tickgraph.scenario.jar.runtime.IdentityHashes;
import io.tickgraph.scenario.jar.runtime.OrderedCollections;
import io.tickgraph.scenario.jar.runtime.PlatformCalls;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;
import java.util.List;
import java.util.stream.BaseStream;

/** The deterministic replacements of JDK methods. A rule's code has the same effect on the operand stack as the call. */
final class CallReplacements {
    private static final ClassDesc PLATFORM_CALLS = Call.describeClass(PlatformCalls.class);
    private static final ClassDesc BASE_STREAM = Call.describeClass(BaseStream.class);

    /** The first matching rule applies. */
    private static final List<CallRule> RULES = List.of(
            CallRule.create(
                    (code, call, _) ->
                            call.withOwner(Call.describeClass(StrictMath.class)).emitInstruction(code),
                    "java/lang/Math.(a?(sin|cos|tan)h?|atan2|exp|expm1|log|log10|log1p|pow|cbrt|hypot|copySign)\\("),
            redirectCall("java/lang/Double.doubleToRawLongBits", Double.class, "doubleToLongBits"),
            redirectCall("java/lang/Float.floatToRawIntBits", Float.class, "floatToIntBits"),
            CallRule.create(
                    (code, call, _) -> canonicalizeLastArgument(code, call),
                    "java/nio/\\w+Buffer.put\\w*\\(I?[DF]\\)",
                    "java/lang/Float.floatToFloat16"),
            redirectCall("java/util/Set.of\\(\\[", OrderedCollections.class, "createSet"),
            CallRule.create(passArgumentsAsArray("createSet"), "java/util/Set.of\\(L"),
            CallRule.create(passArgumentsAsArray("createMap"), "java/util/Map.of\\(L"),
            redirectCall("java/util/Map.ofEntries", OrderedCollections.class, "createMapOfEntries"),
            redirectCall("java/util/Set.copyOf", OrderedCollections.class, "copySet"),
            redirectCall("java/util/Map.copyOf", OrderedCollections.class, "copyMap"),
            redirectCall("java/util/stream/Collectors.toUnmodifiableSet", OrderedCollections.class, "collectToSet"),
            redirectCall("java/util/stream/Collectors.toUnmodifiableMap", OrderedCollections.class, "collectToMap"),
            redirectCall("java/lang/System.identityHashCode", IdentityHashes.class, "getIdentityHash"),
            redirectCall("virtual \\S+\\.hashCode\\(\\)I", HashCodes.class, "hashObject"),
            redirectCall("java/util/Objects.hashCode", HashCodes.class, "hashNullable"),
            redirectCall("java/util/(Objects.hash|Arrays.hashCode)\\(\\[L", HashCodes.class, "hashElements"),
            CallRule.create(
                    (code, call, _) -> makeResultSequential(code, call),
                    "(\\S+\\.parallel(Stream)?|java/util/stream/StreamSupport.\\w+)\\(\\S*\\)Ljava/util/stream/\\w*Stream;"),
            redirectCall("java/util/Arrays.parallelSetAll", Arrays.class, "setAll"),
            redirectCall("java/util/Arrays.parallelSort", Arrays.class, "sort"),
            redirectCall("java/util/Arrays.parallelPrefix\\(\\[[DL]", PlatformCalls.class, "computePrefix"),
            CallRule.create(
                    (code, call, _) -> sortResult(code, call),
                    "java/lang/Class.get(Declared)?(Methods|Constructors)\\("),
            redirectCall("java/lang/System.getProperty\\(", PlatformCalls.class, "getProperty"),
            CallRule.create(
                    callStatic(PlatformCalls.class, "getProcessorCount", Runtime.class),
                    "java/lang/Runtime.availableProcessors"),
            CallRule.create(
                    callStatic(PlatformCalls.class, "getContextClassLoader", Thread.class),
                    "java/lang/Thread.getContextClassLoader\\(\\)"),
            redirectCall("java/util/ServiceLoader.load\\(Ljava/lang/Class;\\)", PlatformCalls.class, "loadService"));

    /** The replacements from scenario version 4 on. The digests of a stored run may depend on the common pool's size. */
    private static final List<CallRule> VERSION_FOUR_RULES = List.of(
            redirectCall("java/util/Arrays.parallelPrefix\\(\\[[IJ]", PlatformCalls.class, "computePrefix"),
            CallRule.create(
                    CallReplacements::disableParallelism,
                    "java/util/concurrent/ConcurrentHashMap.(forEach|reduce|search)\\w*\\(J"),
            redirectCall(
                    "java/util/concurrent/ForkJoinPool.get(CommonPool)?Parallelism",
                    PlatformCalls.class,
                    "getParallelism"));

    private CallReplacements() {}

    static List<CallRule> listRules(int scenarioVersion) {
        return CallRule.selectRules(RULES, VERSION_FOUR_RULES, scenarioVersion);
    }

    private static CallRule redirectCall(String pattern, Class<?> owner, String methodName) {
        return CallRule.create(callStatic(owner, methodName, Object.class), pattern);
    }

    private static CallRule.Emitter callStatic(Class<?> owner, String methodName, Class<?> receiverType) {
        return (code, call, _) -> code.invokestatic(
                Call.describeClass(owner), methodName, call.toStaticType(Call.describeClass(receiverType)));
    }

    private static CallRule.Emitter passArgumentsAsArray(String factoryName) {
        return (code, call, _) -> {
            code.loadConstant(call.type().parameterCount()).anewarray(CD_Object);
            for (int index = call.type().parameterCount() - 1; index >= 0; index--) {
                // argument, array -> array, array, index, argument -> array
                code.dup_x1().swap().loadConstant(index).swap().aastore();
            }
            code.invokestatic(
                    Call.describeClass(OrderedCollections.class),
                    factoryName,
                    MethodTypeDesc.of(call.type().returnType(), CD_Object.arrayType()));
        };
    }

    private static void canonicalizeLastArgument(CodeBuilder code, Call call) {
        ClassDesc type = call.type().parameterList().getLast();
        code.invokestatic(PLATFORM_CALLS, "canonicalizeNan", MethodTypeDesc.of(type, type));
        call.emitInstruction(code);
    }

    private static void makeResultSequential(CodeBuilder code, Call call) {
        call.emitInstruction(code);
        code.invokeinterface(BASE_STREAM, "sequential", MethodTypeDesc.of(BASE_STREAM))
                .checkcast(call.type().returnType());
    }

    /** Replaces the first argument, a parallelism threshold, with the one that means sequential execution. */
    private static void disableParallelism(CodeBuilder code, Call call, int freeSlot) {
        List<ClassDesc> parameters = call.type().parameterList();
        for (int index = parameters.size() - 1; index > 0; index--) {
            code.storeLocal(TypeKind.from(parameters.get(index)), freeSlot + 2 * index);
        }
        code.pop2().loadConstant(Long.MAX_VALUE);
        for (int index = 1; index < parameters.size(); index++) {
            code.loadLocal(TypeKind.from(parameters.get(index)), freeSlot + 2 * index);
        }
        call.emitInstruction(code);
    }

    private static void sortResult(CodeBuilder code, Call call) {
        call.emitInstruction(code);
        code.dup().invokestatic(PLATFORM_CALLS, "sortMembers", MethodTypeDesc.of(CD_void, CD_Object.arrayType()));
    }
}
