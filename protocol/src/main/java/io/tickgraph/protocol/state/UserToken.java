package io.tickgraph.protocol.state;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.storage.StoredTag;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * What a bearer token that an administrator has created permits. The token itself is stored nowhere.
 *
 * @param id names the token in lists and logs, and is no secret
 * @param hash the keyed hash of the token
 * @param archivePrefixes the directories and S3 prefixes below which the user may write and restore archives
 */
public record UserToken(
        String id,
        String hash,
        String user,
        Role role,
        List<Grant> grants,
        List<String> archivePrefixes,
        long epochMillis) {
    /** Each role includes the earlier ones. */
    public enum Role {
        @StoredTag(1)
        READER,
        @StoredTag(2)
        USER,
        @StoredTag(3)
        ADMIN
    }

    /** What the role {@link Role#USER} does not include. */
    public enum Grant {
        @StoredTag(1)
        HIGH_PRIORITY,
        @StoredTag(2)
        JARS
    }

    /** Returns the name of a role or a grant in the API. */
    public static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public static <T extends Enum<T>> T parseName(String key, String name, T[] constants) {
        List<String> names = Arrays.stream(constants).map(UserToken::formatName).toList();
        if (!names.contains(name)) {
            throw new InvalidInputException(key + " must be one of " + names + ", found '" + name + "'");
        }
        return constants[names.indexOf(name)];
    }
}
