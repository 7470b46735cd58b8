package io.tickgraph.cli.cluster;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses sizes such as {@code 512M}, {@code 1.5GB} and {@code 2GiB}. As in the JVM and Slurm, units are powers of 1024. */
final class ByteSizeConverter implements ITypeConverter<Long> {
    private static final Pattern FORMAT =
            Pattern.compile("(?<number>\\d{1,19}(?:\\.\\d{1,9})?) ?(?<unit>(?:(?<prefix>[KMGT])I?)?B?)");
    private static final long MIN_SIZE_BYTES = 1L << 10;

    /** A smaller number without a unit almost certainly means megabytes or gigabytes. */
    private static final long MIN_UNITLESS_SIZE_BYTES = 1L << 20;

    @Override
    public Long convert(String text) {
        Matcher matcher = FORMAT.matcher(text.strip().toUpperCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw createError(text, "is not a size");
        }
        String prefix = matcher.group("prefix");
        int shift = prefix == null ? 0 : 10 * ("KMGT".indexOf(prefix) + 1);
        BigInteger sizeBytes = new BigDecimal(matcher.group("number"))
                .multiply(BigDecimal.valueOf(1L << shift))
                .toBigInteger();
        if (sizeBytes.bitLength() >= Long.SIZE) {
            throw createError(text, "exceeds 2^63-1 bytes");
        }
        if (sizeBytes.longValue() < (matcher.group("unit").isEmpty() ? MIN_UNITLESS_SIZE_BYTES : MIN_SIZE_BYTES)) {
            throw createError(text, "is only " + sizeBytes + " bytes");
        }
        return sizeBytes.longValue();
    }

    private static TypeConversionException createError(String text, String cause) {
        return new TypeConversionException(
                "'" + text + "' " + cause + "; expected a number with the unit K, M, G or T, such as 512M or 16G");
    }
}
