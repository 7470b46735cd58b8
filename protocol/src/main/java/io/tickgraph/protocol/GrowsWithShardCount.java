package io.tickgraph.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Marks the interval of work that visits every shard, or a timeout for such work; see {@link ProtocolSettings#scaleForRun}. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
@interface GrowsWithShardCount {}
