package io.tickgraph.scenario.jar;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.ArrayList;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds calls that had another result in release 0.1.0. It cannot know whether a stored run executed them. */
final class CorrectedCalls {
    private static final Pattern MATH_INTRINSIC =
            Pattern.compile("java/lang/Math.(sin|cos|tanh?|exp|log|log10|pow|cbrt)");
    private static final Pattern MACHINE_DEFAULT =
            Pattern.compile("java/(time/ZoneId.systemDefault|util/(TimeZone|Locale).getDefault)");
    private static final Pattern RANDOM_ORDER_FACTORY =
            Pattern.compile("java/util/((Map|Set).(of|ofEntries|copyOf)|stream/Collectors.toUnmodifiable(Map|Set))");
    private static final Pattern ITERATION =
            Pattern.compile("java/util/(Map|Set).(keySet|values|entrySet|forEach|iterator|stream|toArray)");

    private CorrectedCalls() {}

    /** Describes the first such call in the jar. */
    static Optional<String> findCall(JarContent content) {
        return content.listClassFiles().stream()
                .flatMap(classFile -> findInClass(classFile).stream())
                .findFirst();
    }

    private static Optional<String> findInClass(byte[] classFile) {
        try {
            ClassModel model = ClassFile.of().parse(classFile);
            var members = new ArrayList<String>();
            for (PoolEntry entry : model.constantPool()) {
                if (entry instanceof MemberRefEntry member) {
                    members.add(member.owner().asInternalName() + "."
                            + member.name().stringValue());
                }
            }
            boolean iterates = members.stream().anyMatch(ITERATION.asMatchPredicate());
            return members.stream()
                    .filter(member -> MATH_INTRINSIC.matcher(member).matches()
                            || MACHINE_DEFAULT.matcher(member).matches()
                            || (iterates && RANDOM_ORDER_FACTORY.matcher(member).matches()))
                    .findFirst()
                    .map(member -> (member + " in class " + model.thisClass().asInternalName() + " of the model jar")
                            .replace('/', '.'));
        } catch (IllegalArgumentException _) {
            return Optional.empty(); // No run has executed a malformed class.
        }
    }
}
