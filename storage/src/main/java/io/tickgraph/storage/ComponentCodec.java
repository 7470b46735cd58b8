package io.tickgraph.storage;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Stores one record class as its component count followed by the components. */
final class ComponentCodec {
    private final Class<?> type;
    private final RecordComponent[] components;
    private final ValueCodec[] codecs;

    /** Most components are integers, which then need none of the indirect calls of their codec. */
    private final Class<?>[] componentTypes;
    /** Created at the first use, because that generates classes. Threads may race to do so: a record's fields are final. */
    private @Nullable Handles handles;

    private record Handles(MethodHandle[] accessors, MethodHandle constructor) {}

    ComponentCodec(Class<?> type, CodecFactory factory) {
        this.type = type;
        components = type.getRecordComponents();
        codecs = new ValueCodec[components.length];
        componentTypes = Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        try {
            for (int index = 0; index < components.length; index++) {
                components[index].getAccessor().setAccessible(true);
                codecs[index] = factory.createCodec(components[index].getGenericType());
            }
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(type.getName() + ": " + exception.getMessage(), exception);
        }
    }

    void writeRecord(BinaryOutput output, Object value) {
        output.writeUnsigned(codecs.length);
        for (int index = 0; index < codecs.length; index++) {
            Object component = getComponent(value, index);
            if (componentTypes[index] == int.class) {
                output.writeSigned((Integer) component);
            } else if (componentTypes[index] == long.class) {
                output.writeSigned((Long) component);
            } else {
                codecs[index].writer().accept(output, component);
            }
        }
    }

    Object readRecord(BinaryInput input) {
        long storedCount = input.readUnsigned();
        if (storedCount < 0 || storedCount > codecs.length) {
            throw new MalformedDataException(type.getSimpleName() + " is encoded with " + storedCount
                    + " components, but this version knows " + codecs.length);
        }
        input.enterRecord();
        Object[] values = new Object[codecs.length];
        for (int index = 0; index < (int) storedCount; index++) {
            if (componentTypes[index] == int.class) {
                values[index] = ScalarCodecs.readInt(input);
            } else if (componentTypes[index] == long.class) {
                values[index] = ScalarCodecs.readLong(input);
            } else {
                values[index] = codecs[index].reader().apply(input);
            }
        }
        input.exitRecord();
        return constructRecord(values, (int) storedCount);
    }

    Object createDefault() {
        return constructRecord(new Object[codecs.length], 0);
    }

    private Handles getHandles() throws ReflectiveOperationException {
        Handles result = handles;
        if (result == null) {
            result = createHandles();
            handles = result;
        }
        return result;
    }

    private Handles createHandles() throws ReflectiveOperationException {
        var accessors = new MethodHandle[components.length];

        for (int index = 0; index < components.length; index++) {
            Method accessor = components[index].getAccessor();
            accessors[index] = MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
        }
        Constructor<?> canonical = type.getDeclaredConstructor(componentTypes);
        canonical.setAccessible(true);
        return new Handles(
                accessors,
                MethodHandles.lookup()
                        .unreflectConstructor(canonical)
                        .asFixedArity()
                        .asType(MethodType.genericMethodType(components.length))
                        .asSpreader(Object[].class, components.length));
    }

    private Object getComponent(Object value, int index) {
        Object component;
        try {
            component = (Object) getHandles().accessors()[index].invokeExact(value);
        } catch (Error error) {
            throw error;
        } catch (Throwable exception) {
            throw new IllegalArgumentException("Cannot call " + components[index].getAccessor(), exception);
        }
        if (component == null) {
            throw new IllegalArgumentException(
                    type.getName() + "." + components[index].getName() + " is null; declare it as an Optional");
        }
        return component;
    }

    private Object constructRecord(Object[] values, int storedCount) {
        for (int index = storedCount; index < values.length; index++) {
            values[index] = codecs[index].defaultValue().get();
        }
        try {
            return (Object) getHandles().constructor().invokeExact(values);
        } catch (Error error) {
            throw error;
        } catch (Throwable exception) {
            throw new MalformedDataException(type.getSimpleName() + " rejects the decoded components", exception);
        }
    }
}
