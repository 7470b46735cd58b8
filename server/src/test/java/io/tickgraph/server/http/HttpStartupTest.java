package io.tickgraph.server.http;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.javalin.Javalin;
import java.lang.reflect.Field;
import java.nio.file.Path;
import kotlin.Lazy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The race between two first requests lasts a few instructions, so the test inspects the values that they would share. */
class HttpStartupTest {
    @Test
    void initializesUnsynchronizedValuesBeforeFirstClientRequest(@TempDir Path directory) throws Exception {
        try (var fixture = new ApiFixture(directory)) {
            var server = (Javalin) readField(readField(fixture, "api"), "server");
            Object servlet = readField(server.javalinServlet(), "httpServlet");

            assertTrue(((Lazy<?>) readField(servlet, "servletContextConfig$delegate")).isInitialized());
            assertTrue(((Lazy<?>) readField(server.unsafe.jsonMapper.getValue(), "mapperDelegate")).isInitialized());
        }
    }

    private static Object readField(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
