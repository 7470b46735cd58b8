package io.tickgraph.scenario.jar;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import io.tickgraph.scenario.jar.runtime.IterationCheck;
import io.tickgraph.scenario.jar.runtime.NondeterminismError;
import io.tickgraph.scenario.jar.runtime.PlatformCalls;
import io.tickgraph.scenario.jar.runtime.SeedCheckedRandom;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/**
 * The checks that precede calls without a deterministic replacement. A check throws {@link NondeterminismError} when it
 * is executed, so a library may contain such a call. It leaves the operand stack unchanged.
 */
final class CallChecks {
    private static final List<CallRule> RULES = List.of(
            CallRule.create(
                    refuseCall(
                            "Use the tick as the time. If a library seeds a generator from the clock, pass it a seeded one."),
                    "java/lang/System.(nanoTime|currentTimeMillis)\\(",
                    "java/time/\\S+\\.(now|dateNow)\\((Ljava/time/ZoneId;)?\\)",
                    "java/time/(Clock|InstantSource).(system|tick[A-Z])",
                    "java/util/Date.<init>\\(\\)",
                    "java/util/GregorianCalendar.<init>\\([L)]",
                    "java/util/(Gregorian)?Calendar.getInstance"),
            CallRule.create(
                    refuseCall(SeedCheckedRandom.ADVICE),
                    "java/lang/(Strict)?Math.random",
                    "java/util/SplittableRandom.<init>\\(\\)",
                    "java/util/concurrent/ThreadLocalRandom.current",
                    "java/security/SecureRandom.(<init>|getInstance|getSeed)",
                    "java/util/UUID.randomUUID",
                    "java/util/Collections.shuffle\\(Ljava/util/List;\\)",
                    "java/util/random/RandomGenerator(\\$\\w+)?\\.(of|getDefault)\\(",
                    "java/util/random/RandomGeneratorFactory.create\\(\\)"),
            CallRule.create(
                    refuseCall(PlatformCalls.THREAD_ADVICE),
                    "java/lang/Thread(\\$\\S+)?\\.(start|startVirtualThread|threadId|getId|getName)\\(",
                    "java/util/Timer.schedule",
                    "java/util/concurrent/(\\w*Executor\\w*Service|\\w+PoolExecutor|ForkJoinPool).(execute|submit|invoke|schedule)",
                    "java/util/concurrent/Executors.new",
                    "java/util/concurrent/(ForkJoinTask|Recursive\\w+|CountedCompleter).(fork|invokeAll)\\(",
                    "java/util/concurrent/Complet\\w+\\.\\w+Async\\("),
            CallRule.create(
                    refuseCall("Put the data in the scenario, in the graph or in a resource of the jar."),
                    "java/io/(FileInputStream|FileReader|RandomAccessFile).<init>",
                    "java/io/File.(exists|isFile|isDirectory|length|lastModified|list)",
                    "java/util/(zip/ZipFile|jar/JarFile).<init>",
                    "java/util/Scanner.<init>\\(Ljava/(io/File|nio/file/Path);",
                    "java/nio/file/Files.(read|lines|list|walk|find|size|exists|notExists|is|get)",
                    "java/nio/file/Files.new(BufferedReader|InputStream|ByteChannel|DirectoryStream)",
                    "java/nio/channels/\\w+Channel.open",
                    "java/net/(\\w*Socket.<init>|InetAddress.get(LocalHost|ByName|AllByName)|http/HttpClient.send)",
                    "java/lang/(ProcessBuilder.start|Runtime.exec)"),
            CallRule.create(
                    refuseCall("A result must not depend on the process that computes it."),
                    "java/lang/System.(getenv|getProperties)\\(\\)",
                    "java/lang/Runtime.(free|total|max)Memory",
                    "static java/lang/(ProcessHandle|management/ManagementFactory)\\.",
                    "static java/net/NetworkInterface\\."),
            CallRule.create(
                    checkFirstOperand(PlatformCalls.class, "checkVariableUnset", CD_String),
                    "java/lang/System.getenv\\(L"),
            CallRule.create(
                    checkFirstOperand(PlatformCalls.class, "checkPropertyUnset", CD_String),
                    "java/lang/(Boolean.getBoolean|Integer.getInteger|Long.getLong)\\("),
            CallRule.create(
                    checkFirstOperand(IterationCheck.class, "checkOrder", CD_Object),
                    "virtual java/\\S+\\.(keySet|values|entrySet|keys|elements|iterator|spliterator|stream|parallelStream)\\(\\)",
                    "virtual java/\\S+\\.(forEach|toArray)\\("),
            CallRule.create(
                    (code, _, _) -> checkLastArgument(code),
                    // These copy their last argument in its iteration order. The order of a hash table or tree is its
                    // own.
                    "java/(?!\\S*/(Concurrent|Identity|Weak)?(Hash|Tree|Enum)(Map|Set)\\.)\\S+\\.(<init>|addAll|copyOf|join)"
                            + "\\(\\S*Ljava/(util/(Collection|Map)|lang/Iterable);\\)"));

    /**
     * The checks from scenario version 4 on. A stored run may have executed these calls without depending on the order
     * or on the threads.
     * {@link IterationCheck} itself calls {@code keySet}, {@code iterator} and {@code spliterator}, so a check of their
     * {@code super} calls would recurse.
     */
    private static final List<CallRule> VERSION_FOUR_RULES = List.of(
            CallRule.create(
                    refuseCall(PlatformCalls.THREAD_ADVICE),
                    "java/util/concurrent/Complet\\w+\\.(orTimeout|completeOnTimeout|delayedExecutor)\\(",
                    "java/util/concurrent/SubmissionPublisher.<init>\\(\\)",
                    "java/util/stream/Gatherers.mapConcurrent"),
            CallRule.create(
                    checkFirstOperand(PlatformCalls.class, "checkExecutor", CD_Object),
                    "virtual java/util/concurrent/Executor.execute"),
            CallRule.create(
                    (code, _, _) -> code.dup2()
                            .invokestatic(
                                    Call.describeClass(IterationCheck.class),
                                    "checkCopy",
                                    MethodTypeDesc.of(CD_void, CD_Object, CD_Object)),
                    "virtual java/\\S+\\.putAll\\(Ljava/util/Map;\\)"),
            CallRule.create(
                    checkFirstOperand(IterationCheck.class, "checkOrder", CD_Object),
                    "(virtual|special) java/\\S+\\.(replaceAll\\(Ljava/util/function/BiFunction;|removeIf\\(|toString\\(\\))",
                    "special java/\\S+\\.((values|entrySet|keys|elements|stream|parallelStream)\\(\\)|(forEach|toArray)\\()",
                    "java/(lang/String.valueOf|util/Objects.toString)\\(Ljava/lang/Object;"),
            CallRule.create(
                    (code, _, _) -> checkLastArgument(code),
                    "java/lang/StringBu\\w+\\.append\\(Ljava/lang/Object;\\)"));

    private CallChecks() {}

    static List<CallRule> listRules(int scenarioVersion) {
        return CallRule.selectRules(RULES, VERSION_FOUR_RULES, scenarioVersion);
    }

    private static void checkLastArgument(CodeBuilder code) {
        code.dup()
                .invokestatic(
                        Call.describeClass(IterationCheck.class), "checkOrder", MethodTypeDesc.of(CD_void, CD_Object));
    }

    private static CallRule.Emitter refuseCall(String advice) {
        return (code, call, _) -> {
            String className = Call.getInternalName(call.owner()).replace('/', '.');
            code.loadConstant(call.isConstructor() ? "new " + className : className + "." + call.name())
                    .loadConstant(advice)
                    .invokestatic(
                            Call.describeClass(NondeterminismError.class),
                            "refuseCall",
                            MethodTypeDesc.of(CD_void, CD_String, CD_String));
        };
    }

    /** Passes the receiver, or the first argument of a static method, to {@code owner.methodName}. */
    private static CallRule.Emitter checkFirstOperand(Class<?> owner, String methodName, ClassDesc operandType) {
        return (code, call, freeSlot) -> {
            List<ClassDesc> operands = call.toStaticType(CD_Object).parameterList();
            for (int index = operands.size() - 1; index > 0; index--) {
                code.storeLocal(TypeKind.from(operands.get(index)), freeSlot + 2 * index);
            }
            code.dup().invokestatic(Call.describeClass(owner), methodName, MethodTypeDesc.of(CD_void, operandType));
            for (int index = 1; index < operands.size(); index++) {
                code.loadLocal(TypeKind.from(operands.get(index)), freeSlot + 2 * index);
            }
        };
    }
}
