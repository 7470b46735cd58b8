package io.tickgraph.protocol.worker.execution;

import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.protocol.message.GlobalsChange;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.SetupLog;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class SetupRepeaterTest {
    @Test
    void verifiesStateOfExecutorThatReturnsNoTerm() {
        var repeater = new SetupRepeater();
        repeater.loadPlan(createStub(ShardProgram.class, _ -> createStub(GlobalPlan.class, _ -> 0L)));
        ShardExecutor executor = createStub(ShardExecutor.class, methodName -> {
            if (methodName.equals("verifyState")) {
                throw new CorruptStateException("The tick number is corrupt");
            }
            return new long[0];
        });
        long[] setupLog =
                SetupLog.encodeRounds(List.of(new GlobalsChange(1, new long[0])), List.of(new Order.RoundTerm(0, 7)));

        assertThrows(CorruptStateException.class, () -> repeater.repeatRounds(setupLog, executor));
    }

    private static <T> T createStub(Class<T> type, Function<String, Object> getResult) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> getResult.apply(method.getName())));
    }
}
