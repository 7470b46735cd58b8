package io.tickgraph.storage;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number by which {@link RecordCodec} identifies a permitted subtype or an enum constant, whatever its name. Any
 * value that is unique within the sealed interface or enum is valid. A released value must never change or be reused.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface StoredTag {
    int value();
}
