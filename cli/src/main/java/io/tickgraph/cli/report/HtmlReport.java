package io.tickgraph.cli.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tickgraph.results.BuildInfo;
import io.tickgraph.results.PendingFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.apache.commons.io.IOUtils;

/** Builds a report: one HTML file without scripts or external resources. Single use. */
public final class HtmlReport {
    private final StringBuilder html = new StringBuilder();
    private int figureCount;

    public HtmlReport(String title) throws IOException {
        html.append("""
                <!DOCTYPE html>
                <html lang="en"><head><meta charset="utf-8">
                <meta name="viewport" content="width=device-width, initial-scale=1">
                <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
                """);
        appendElement("title", title);
        html.append("<style>\n" + IOUtils.resourceToString("/io/tickgraph/cli/report/report.css", UTF_8)
                + "</style></head><body>\n");
        appendElement("h1", title);
    }

    /** Escapes element content for HTML and XML. User text never appears in an attribute. */
    public static String escapeMarkup(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replaceAll("[\\p{Cc}\\p{Cs}\\x{FFFE}\\x{FFFF}]", " ");
    }

    /** User text in {@code markup} must be escaped. */
    public void appendMarkup(String markup) {
        html.append(markup);
    }

    public void appendElement(String tag, String text) {
        html.append("<" + tag + ">" + escapeMarkup(text) + "</" + tag + ">\n");
    }

    /** Appends the document {@code svg} and a link that downloads it. */
    public void appendFigure(String svg) {
        figureCount++;
        html.append("<figure>" + svg + "<figcaption><a download=\"figure-" + figureCount
                + ".svg\" href=\"data:image/svg+xml;base64,"
                + Base64.getEncoder().encodeToString(svg.getBytes(UTF_8))
                + "\">Download figure " + figureCount + " as SVG</a></figcaption></figure>");
    }

    public void writeFile(Path path, String graphHash) throws IOException {
        appendElement("footer", "tickgraph " + BuildInfo.readProductVersion() + ", graph " + graphHash);
        html.append("</body></html>\n");
        try (var file = new PendingFile(path)) {
            Files.writeString(file.getPartialPath(), html);
            file.commitFile();
        }
    }
}
