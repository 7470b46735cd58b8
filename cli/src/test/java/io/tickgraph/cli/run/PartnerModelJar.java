package io.tickgraph.cli.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packages {@link PartnerModel}. */
final class PartnerModelJar {
    private PartnerModelJar() {}

    /** Returns {@code file}. */
    static Path writeJar(Path file) throws IOException {
        try (var jar = new JarOutputStream(Files.newOutputStream(file))) {
            for (Class<?> type : List.of(PartnerModel.class, PartnerModel.Program.class)) {
                String name = type.getName().replace('.', '/') + ".class";
                jar.putNextEntry(new JarEntry(name));
                try (var content = PartnerModel.class.getResourceAsStream("/" + name)) {
                    content.transferTo(jar);
                }
            }
        }
        return file;
    }
}
