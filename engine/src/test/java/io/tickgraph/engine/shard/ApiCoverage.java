package io.tickgraph.engine.shard;

import io.tickgraph.api.Model;
import io.tickgraph.engine.randommodel.RandomModel;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Loads the package of {@link RandomModel} with instrumentation that records its calls of the API. Implementing a method
 * of the API, in a class or a lambda, counts as a call. A method reference does not.
 */
public final class ApiCoverage extends ClassLoader {
    private static final String API_PREFIX = Model.class.getPackageName().replace('.', '/') + "/";
    private static final ScopedValue<Boolean> IS_EARLY = ScopedValue.newInstance();
    private static final Set<Call> CALLS = ConcurrentHashMap.newKeySet();

    /** {@code ownerName} is the binary name of the static type of the receiver. */
    private record Call(String ownerName, String signature, boolean isEarly) {}

    ApiCoverage() {
        super(ApiCoverage.class.getClassLoader());
    }

    static void runEarlyWork(Runnable work) {
        ScopedValue.where(IS_EARLY, true).run(work);
    }

    /** Called by the instrumented classes. */
    public static void recordCall(String ownerName, String signature) {
        CALLS.add(new Call(ownerName, signature, IS_EARLY.isBound()));
    }

    /** Returns whether {@code method} was called, possibly through a subtype of its class. */
    static boolean wasCalled(Method method, boolean requiresEarlyCall) {
        String signature = formatSignature(method);
        return CALLS.stream()
                .anyMatch(call -> call.signature.equals(signature)
                        && (call.isEarly || !requiresEarlyCall)
                        && method.getDeclaringClass().isAssignableFrom(loadApiClass(call.ownerName)));
    }

    static Class<?> loadApiClass(String name) {
        try {
            return Class.forName(name, false, Model.class.getClassLoader());
        } catch (ClassNotFoundException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private static String formatSignature(Method method) {
        return method.getName()
                + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                        .descriptorString();
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith(RandomModel.class.getPackageName() + ".")) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            return loaded != null ? loaded : defineInstrumentedClass(name);
        }
    }

    private Class<?> defineInstrumentedClass(String name) throws ClassNotFoundException {
        try (InputStream input = Objects.requireNonNull(getResourceAsStream(name.replace('.', '/') + ".class"))) {
            ClassModel original = ClassFile.of().parse(input.readAllBytes());
            original.interfaces().stream()
                    .filter(owner -> owner.asInternalName().startsWith(API_PREFIX))
                    .forEach(owner -> original.methods()
                            .forEach(method -> recordCall(
                                    owner.asInternalName().replace('/', '.'),
                                    method.methodName().stringValue()
                                            + method.methodType().stringValue())));
            byte[] bytes = ClassFile.of()
                    .transformClass(original, ClassTransform.transformingMethodBodies(ApiCoverage::instrumentElement));
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException exception) {
            throw new ClassNotFoundException(name, exception);
        }
    }

    private static void instrumentElement(CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeInstruction call) {
            emitRecording(code, call.owner().asSymbol(), call.name().stringValue(), call.typeSymbol());
        } else if (element instanceof InvokeDynamicInstruction lambda
                && !lambda.bootstrapArgs().isEmpty()
                && lambda.bootstrapArgs().getFirst() instanceof MethodTypeDesc type) {
            emitRecording(code, lambda.typeSymbol().returnType(), lambda.name().stringValue(), type);
        }
        code.with(element);
    }

    private static void emitRecording(CodeBuilder code, ClassDesc owner, String methodName, MethodTypeDesc type) {
        if (owner.descriptorString().startsWith("L" + API_PREFIX)) {
            code.ldc(owner.packageName() + "." + owner.displayName())
                    .ldc(methodName + type.descriptorString())
                    .invokestatic(
                            ClassDesc.of(ApiCoverage.class.getName()),
                            "recordCall",
                            MethodTypeDesc.ofDescriptor("(Ljava/lang/String;Ljava/lang/String;)V"));
        }
    }
}
