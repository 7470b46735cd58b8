package io.tickgraph.server.archive;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.archive.store.ArchiveUrl;

/** A file of an archive is missing, or has other content than its manifest says. */
public final class DamagedArchiveException extends InvalidInputException {
    private static final long serialVersionUID = 1L;

    DamagedArchiveException(ArchiveUrl url, String fileName, String defect) {
        super("The archive is damaged or incomplete: " + url + "/" + fileName + " " + defect);
    }
}
