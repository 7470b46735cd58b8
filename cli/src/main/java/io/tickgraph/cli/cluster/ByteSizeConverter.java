package io.tickgraph.cli.cluster;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses sizes such as {@code 512M}, {@code 1.5GB} and {@code 2GiB}. As in the JVM and Slurm, units are powers of 1024. */
final class ByteSizeConverter implements ITypeConverter<Long> {
    private static final Pattern FORMAT = Pattern.compile("(\\d{1,19}(?:\\.\\d{1,9})?) ?(?:([KMGT])I?)?B?");

    @Override
    public Long convert(String text) {
        Matcher matcher = FORMAT.matcher(text.strip().toUpperCase(Locale.ROOT));
        if (matcher.matches()) {
            int shift = matcher.group(2) == null ? 0 : 10 * ("KMGT".indexOf(matcher.group(2)) + 1);
            var sizeBytes = new BigDecimal(matcher.group(1))
                    .multiply(BigDecimal.valueOf(1L << shift))
                    .toBigInteger();
            if (sizeBytes.signum() > 0 && sizeBytes.bitLength() < Long.SIZE) {
                return sizeBytes.longValue();
            }
        }
        throw new TypeConversionException("'" + text + "' is not a positive size such as 512M or 4G");
    }
}
